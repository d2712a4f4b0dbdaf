/**
 * A seeded, single-threaded stand-in for everything in {@code quillstone.model.runtime}.
 *
 * <p>A {@link World} holds {@link Machine}s joined by a {@link Fabric}. A machine has a {@link
 * Drive}, which outlives crashes, and at most one running {@link Boot}, which hands a core its
 * loops, network, disk and store. Each fake takes every liberty that its contract allows. The same
 * seed and the same calls give the same run.
 *
 * <pre>{@code
 * var world = new World(seed);
 * Boot boot = world.machine("n1").start();
 * var core = new Core(boot.loop(), boot.network(), boot.disk(), boot.store());
 * Outcome outcome = world.await(core.write(...));
 * }</pre>
 */
package quillstone.testkit.world;
