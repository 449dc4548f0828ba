package chain

import (
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// PrepareClockRecord is Prepare for the ordering leader's own command, which no node can propose.
func PrepareClockRecord(record *wire.ClockRecord) *Prepared { return &Prepared{clockRecord: record} }

// GetNewestTime returns the ledger time before which no further block is ordered.
func (v *View) GetNewestTime() block.Timestamp {
	return max(v.Timestamp, block.Timestamp(v.Clock.GetTimestamp()))
}

// GetLead returns how far ledger time may be ahead of the orderers' wall clocks.
func (v *View) GetLead() time.Duration { return time.Duration(v.Clock.GetLead()) * time.Microsecond }

// SubtractLead returns the time that both the wall clocks and ledger time have reached at the ledger time now.
func (v *View) SubtractLead(now block.Timestamp) block.Timestamp {
	return now - min(now, block.Timestamp(v.Clock.GetLead()))
}

func (s *State) applyClockRecord(record *wire.ClockRecord) []Event {
	s.Clock = &wire.ClockRecord{Timestamp: max(record.GetTimestamp(), uint64(s.GetNewestTime())), Lead: record.GetLead()}
	return []Event{{Clock: s.Clock}}
}
