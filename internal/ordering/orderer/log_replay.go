package orderer

import (
	"errors"
	"fmt"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/proof"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/ordering/storage"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// ReplayedLog is the chain that the log of a stopped orderer describes.
type ReplayedLog struct {
	// Position is that of the last entry.
	Position *wire.LogPosition
	// CommittedView is the view after the last entry that the orderer knew to be committed.
	CommittedView *chain.View
	// CommittedRecords follow the checkpoint. UncommittedRecords follow them: a majority may have committed those too, or replaced them.
	CommittedRecords, UncommittedRecords []*wire.ChainRecord
}

// ReplayLog applies every entry of content, which must have a checkpoint, as a running orderer would.
func ReplayLog(content storage.LogContent, verifier proof.Verifier) (*ReplayedLog, error) {
	state, err := decodeCheckpoint(content.Checkpoint)
	if err != nil {
		return nil, err
	}
	replayed := &ReplayedLog{Position: content.Checkpoint.GetPosition()}
	records, isConfigRecorded := &replayed.CommittedRecords, content.Checkpoint.GetIsConfigRecorded()
	for _, entry := range content.Entries {
		if entry.GetIndex() > content.HardState.GetCommit() && replayed.CommittedView == nil {
			records, replayed.CommittedView = &replayed.UncommittedRecords, state.Clone()
		}
		replayed.Position = &wire.LogPosition{Term: entry.GetTerm(), Index: entry.GetIndex()}
		var proposal wire.Proposal
		prepared, err := prepareProposal(entry.GetData(), &proposal, verifier)
		if errors.Is(err, errNewerVersion) {
			return nil, fmt.Errorf("log entry %d: %w", entry.GetIndex(), err)
		} else if err != nil {
			continue
		}
		events, _ := state.Apply(prepared, block.Timestamp(proposal.GetTimestamp())) // A log keeps refused commands, which have no events.
		for _, event := range events {
			if record := buildRecord(event, prepared, state.Config, &isConfigRecorded); record != nil {
				*records = append(*records, record)
			}
		}
	}
	if replayed.CommittedView == nil {
		replayed.CommittedView = state.Clone()
	}
	return replayed, nil
}

// buildRecord returns the record of an event of prepared, or nil unless that is a block. The first record after a change of
// the configuration holds config. It updates isConfigRecorded.
func buildRecord(event chain.Event, prepared *chain.Prepared, config *wire.Config, isConfigRecorded *bool) *wire.ChainRecord {
	if event.Block == nil {
		*isConfigRecorded = *isConfigRecorded && event.Config == nil
		return nil
	}
	record := &wire.ChainRecord{Entry: event.Block.Entry.AppendEncoding(make([]byte, 0, block.EntryBytes)), Proof: prepared.Run().Proof}
	if !*isConfigRecorded {
		record.Config, *isConfigRecorded = config, true
	}
	return record
}
