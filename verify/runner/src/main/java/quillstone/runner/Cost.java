package quillstone.runner;

/**
 * What a test class or a check needs.
 *
 * @param seconds about how long each of its jobs takes, which only decides their order
 * @param cores for each of its jobs
 * @param parts the number of jobs among which a class's test methods are dealt
 * @param quickCompiler whether the nodes and commands that it starts do without the optimizing
 *     compiler, which halves the cost of a start
 */
record Cost(int seconds, int cores, int parts, boolean quickCompiler) {}
