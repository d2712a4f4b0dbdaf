/** The cluster under test, apart from its searches and writes: its shape, its costs and faults. */
package quillstone.bench.cluster;
