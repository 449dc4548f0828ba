// Package state holds the state of a shard and its transition function. The leader (Builder), the
// replicas (State.ApplyBody), the provers (VerifyBlock) and the audit (Builder.ReplayBlock) all run
// the same function. The package is pure: it reads no clock and starts no I/O.
//
// The state root covers Merkle trees of the accounts and of the holds. An account's leaf has its record and a secret salt.
// If the account has limits, a debt or a closure, the leaf has the hash of its long record instead, which witnesses and
// evidence include. An account that no block has written since cluster version 4 keeps those values in a further tree. Such
// a state has the same root in version 5, so the upgrade needs no proof.
package state
