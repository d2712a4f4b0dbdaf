/** Commands that run nodes: one in the foreground, or a whole cluster on this machine. */
package quillstone.cli.cluster;
