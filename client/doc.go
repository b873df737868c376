// Package client stores and reads documents in a custody archive. It encrypts
// contents, names and attributes before they leave the process, and never caches a document.
//
// A name is "bucket/key". A Client is safe for concurrent use.
//
// Every operation retries transient failures until its context ends or until
// [Options.Timeout] passes without progress. A failure then has one of these classes:
//
//   - [ErrNotFound]: a witness majority confirmed that the document does not exist.
//   - [ErrRefused]: the archive cannot answer now, or the context ended or the client was closed first. Nothing changed.
//   - [ErrOutcomeUnknown]: a write may or may not have been applied. Repeat it with the same [Token] to find out.
//   - [ErrPreconditionFailed], [ErrDenied], [ErrInvalid] and [ErrLocal]: nothing changed, and waiting does not help.
//
// If the context has ended, the error also matches its error.
// [GetCode] gives the precise cause.
package client
