/**
 * An HTTP/1.1 server that knows nothing of search. A {@link Route} says which requests it takes and
 * what {@link Access} they need. Its handler turns a {@link Request} into a {@link Response}, or
 * throws {@link ApiException}.
 *
 * <p>A request passes the {@link HeadCheck} before its body is read. In overload a handler then
 * asks the {@link quillstone.model.search.Gate} before it parses that body.
 *
 * <p>Small requests are parsed and answered on the connection's event loop. Large ones move to
 * worker threads, reads apart from writes, so that a bulk load delays no search.
 */
package quillstone.http.server;
