/** The messages between nodes and controllers. */
package quillstone.control.wire;
