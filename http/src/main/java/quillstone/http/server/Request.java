package quillstone.http.server;

import java.util.concurrent.ScheduledExecutorService;

/**
 * A request that has passed its route's checks.
 *
 * @param parameters those of the query string and the variables of the path
 * @param body decompressed, and empty if there is none
 * @param namesTimeout whether it is a search whose body may ask for a time of its own
 * @param arrivalNanos {@link System#nanoTime} when its last byte reached this machine
 * @param elapsedMillis how long its client says that it had waited for an earlier attempt
 * @param loop the connection's event loop, which must not be blocked
 */
public record Request(
    Parameters parameters,
    byte[] body,
    boolean namesTimeout,
    Caller caller,
    Sender sender,
    long arrivalNanos,
    long elapsedMillis,
    ScheduledExecutorService loop) {}
