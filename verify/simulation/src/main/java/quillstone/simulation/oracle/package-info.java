/**
 * Judges a run by what clients were promised, and knows nothing of views, marks or logs.
 *
 * <p>The {@link Oracle} hears of every request, every answer and every change that reaches any
 * replica. The versions that the cluster chooses serve as a witness of the order of writes: the
 * oracle checks that this order agrees with real time, and that every answer agrees with the order.
 *
 * <p>An id's <em>floor</em> is the greatest version that a client has been told is safe, by an
 * acknowledgement, a GET, a 409 or a 410. Whatever starts later must see the floor or above.
 */
package quillstone.simulation.oracle;
