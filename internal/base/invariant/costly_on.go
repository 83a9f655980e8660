//go:build invariants

package invariant

// Costly is true under the build tag "invariants", which turns on checks too slow for production.
const Costly = true
