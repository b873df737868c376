// Package protocol defines the identifiers and messages that peers and clients
// exchange, and that witnesses write to their logs.
//
// Structs are encoded as MessagePack arrays in field order. A decoder accepts
// fewer or more fields than it knows, so a field may be appended to a struct,
// but never removed or reordered.
package protocol

//go:generate ../../scripts/generate-codec.sh
