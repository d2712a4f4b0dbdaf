/**
 * Decides when a restarted controller may take part again. Raft assumes that disks never go back,
 * and ours may: see {@link Readmission}.
 */
package quillstone.control.admission;
