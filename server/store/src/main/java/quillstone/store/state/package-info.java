/**
 * Which version of each id a node holds, and where. {@link IndexState} makes every change to that,
 * and publishes the result as an immutable {@link IndexSnapshot}.
 */
package quillstone.store.state;
