// Package gateway serves the public API of a node. It authenticates and admits each call, and passes it
// to the subpackage that implements the method. It holds no ledger state.
//
// A call takes one of three paths, which all apply the rules in call_rules.go:
//
//   - CreateTransfers, GetAccounts and GetTransfers with a request of up to 1 KiB run as callbacks on the server loop that
//     owns their socket (pipeline.go). They have no goroutine, so the code that they reach must never block.
//   - Any other unary call of LedgerService runs on one goroutine, as does a payment that must first wait for the orderers
//     or a fence check.
//   - Streams, the other services, and calls that are relayed, malformed, oversized or have an unknown token go to
//     Connect's handlers.
package gateway
