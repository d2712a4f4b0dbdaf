/** The state that the controllers agree on, the commands that change it, and its deltas. */
package quillstone.control.state;
