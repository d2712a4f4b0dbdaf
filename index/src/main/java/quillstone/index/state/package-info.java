/**
 * Which version of each id a node holds, and where. The {@link Ledger} makes every change to that,
 * and publishes the result as an immutable {@link Snapshot}.
 */
package quillstone.index.state;
