/**
 * Seeded random sequences of operators' and clients' requests on real clusters, held against models
 * that know only the manual's rules. A model seldom predicts an answer: a request may be refused,
 * and whatever is accepted must lose nothing.
 */
package quillstone.system.sequences;
