/** The endpoints that describe the cluster and the collection, and the one that injects faults. */
package quillstone.api.status;
