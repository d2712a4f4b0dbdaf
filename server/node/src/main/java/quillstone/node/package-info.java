/**
 * Assembles one process from its roles. This is the only place where the cores meet real threads,
 * sockets and disks.
 */
package quillstone.node;
