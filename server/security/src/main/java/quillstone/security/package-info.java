/**
 * Who may talk to a cluster. Each cluster has its own certificate authority. A node proves its name
 * to other nodes, and its host to clients, with a certificate from it. A client proves what it may
 * do with an API key, of which nodes hold only a hash.
 */
package quillstone.security;
