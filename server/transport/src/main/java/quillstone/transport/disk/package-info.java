/** Real files behind {@link quillstone.model.runtime.Disk}. */
package quillstone.transport.disk;
