package ledger

import "github.com/pollard-pay/pollard/internal/block"

// SetAccount lets a test play an executor that changes an account outside the rules.
func (b *Builder) SetAccount(index uint64, account Account) {
	record := b.state.getRecord(index)
	b.state.totalMoney += account.Balance - decodeAccount(record).Balance
	account.encode(record)
}

// ResetInboxHeight lets a test play an executor that consumes a segment again.
func (b *Builder) ResetInboxHeight() { b.state.inboxHeight = 0 }

// ShiftTimestamp lets a test play an executor that runs operations at another time than its block's.
func (b *Builder) ShiftTimestamp(micros int64) { b.state.timestamp += block.Timestamp(micros) }
