// Package harness holds the setups and assertions that the end-to-end tests of several subjects share.
// Package testcluster runs the archive itself.
package harness
