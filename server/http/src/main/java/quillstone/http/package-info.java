/**
 * An HTTP/1.1 server that knows nothing of search. A {@link Route} says which requests it takes and
 * what {@link Access} they need. Its handler turns a {@link Request} into a {@link Response}, or
 * throws {@link ApiException}.
 *
 * <p>A request passes the {@link HeadCheck} before its body is read. In overload a handler then
 * asks the {@link quillstone.model.search.Gate} before it parses that body.
 *
 * <p>Small requests are parsed and answered on the connection's event loop. Large ones move to the
 * workers of their {@link Lane}, so that no kind of request waits behind another. An {@link
 * Exchange} owns all that a request holds, until the last byte of its answer has left.
 */
package quillstone.http;
