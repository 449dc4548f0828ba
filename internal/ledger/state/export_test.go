package state

import "github.com/pollard-pay/pollard/internal/ledger/block"

// SetAccount lets a test play an executor that changes an account outside the rules.
func (b *Builder) SetAccount(index uint64, account Account) {
	var update accountUpdate
	b.state.loadAccount(index, &update)
	update.Account = account
	b.state.storeAccount(&update)
}

// ResetInboxHeight lets a test play an executor that consumes a segment again.
func (b *Builder) ResetInboxHeight() { b.state.inboxHeight = 0 }

// ShiftTimestamp lets a test play an executor that runs operations at another time than its block's.
func (b *Builder) ShiftTimestamp(micros int64) { b.state.timestamp += block.Timestamp(micros) }
