/** Takes the manual's limits to their maximum, alone and in pairs, on small heaps. */
package quillstone.system.limits;
