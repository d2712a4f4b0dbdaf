/** A thousand light members in one process, as a load for real controllers. */
package quillstone.microbench.members;
