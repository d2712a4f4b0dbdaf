/**
 * What one search may use. It charges its {@link SearchAccount} before it allocates anything whose
 * size a query or a document decides, and polls the account in every loop of such a size. Either
 * call may end the search. All of a node's accounts draw on one {@link SearchHeap}.
 */
package quillstone.search.account;
