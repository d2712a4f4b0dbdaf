/**
 * The real query path under load, on up to 1,000 simulated machines whose processors are queues.
 * {@link DeadlineUnderFaultsTest} runs every {@link Scenario} on a small cluster, and {@link
 * LoadStudy} runs them at any size and compares policies.
 */
package quillstone.scatter.load;
