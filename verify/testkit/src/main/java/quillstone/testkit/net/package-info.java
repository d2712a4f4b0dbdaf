/** For tests that open real sockets. */
package quillstone.testkit.net;
