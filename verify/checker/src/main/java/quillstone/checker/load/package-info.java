/** The clients: what they send, how it is put into HTTP, and how answers become events. */
package quillstone.checker.load;
