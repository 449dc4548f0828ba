package orderer

import (
	"bytes"
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/proof"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/ordering/storage"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// ErrReplayDiffers means that this release computes another result from the log than the one that the orderer stored.
// All orderers may do so alike, so their agreement would prove nothing, and none may discard its data.
var ErrReplayDiffers = errors.New("the replay of the log contradicts the stored chain, so the orderer keeps its data and does not start")

// replayCheck applies the log to a copy of the checkpoint's state, before the orderer takes part in anything.
type replayCheck struct {
	state    *chain.State
	verifier proof.Verifier
	// stored has the records above the checkpoint that have not expired.
	stored map[block.Height]*wire.ChainRecord
	// recordedConfig is the configuration of the last stored record that was compared.
	recordedConfig *wire.Config
	// refusedBlocks is keyed by the chain hash, and refusedConfigs by the version, that the command would have created.
	refusedBlocks  map[block.Hash]refusedBlock
	refusedConfigs map[uint64]error
}

type refusedBlock struct {
	proof []byte
	cause error
}

// checkReplay returns an error that wraps ErrReplayDiffers, and changes nothing, if the log contradicts the stored chain.
// Otherwise it lowers the complete height to that of the committed entries, since a leader may replace the others.
func checkReplay(content storage.LogContent, stored *storage.Chain, verifier proof.Verifier) error {
	if content.Checkpoint == nil {
		return nil
	}
	state, err := decodeCheckpoint(content.Checkpoint)
	if err != nil {
		return err
	}
	completeHeight, err := stored.LoadCompleteHeight()
	if err != nil {
		return err
	}
	c := &replayCheck{state: state, verifier: verifier, recordedConfig: state.Config, refusedBlocks: map[block.Hash]refusedBlock{}, refusedConfigs: map[uint64]error{}}
	if c.stored, err = stored.LoadRecords(state.Height+1, completeHeight); err != nil {
		return err
	}
	configResult, err := stored.LoadConfigResult()
	if err != nil {
		return err
	}
	committedHeight := state.Height
	for _, entry := range content.Entries {
		isCommitted := entry.GetIndex() <= content.HardState.GetCommit()
		if err := c.applyEntry(entry, isCommitted); errors.Is(err, errNewerVersion) {
			break // The applier halts before this entry.
		} else if err != nil {
			return fmt.Errorf("%w: log entry %d %w", ErrReplayDiffers, entry.GetIndex(), err)
		}
		if position := configResult.GetPosition(); position.GetIndex() == entry.GetIndex() && position.GetTerm() == entry.GetTerm() &&
			!proto.Equal(state.Config, configResult.GetConfig()) {
			return fmt.Errorf("%w: log entry %d leaves a config with version %d that differs from the stored result with version %d",
				ErrReplayDiffers, entry.GetIndex(), state.Config.GetVersion(), configResult.GetConfig().GetVersion())
		}
		if isCommitted {
			committedHeight = state.Height
		}
	}
	if err := c.checkNextRecord(); err != nil || committedHeight >= completeHeight {
		return err
	}
	return stored.Write(nil, committedHeight, true)
}

// applyEntry compares the result with the stored chain only if isCommitted.
func (c *replayCheck) applyEntry(entry *raftpb.Entry, isCommitted bool) error {
	var proposal wire.Proposal
	var events []chain.Event
	prepared, err := prepareProposal(entry.GetData(), &proposal, c.verifier)
	if errors.Is(err, errNewerVersion) {
		return err
	} else if err == nil {
		events, err = c.state.Apply(prepared, block.Timestamp(proposal.GetTimestamp()))
	}
	if err != nil {
		return c.noteRefusal(&proposal, fmt.Errorf("this release refuses log entry %d: %w", entry.GetIndex(), err))
	}
	for _, event := range events {
		if event.Block != nil && isCommitted {
			if err := c.compareRecord(&event.Block.Entry); err != nil {
				return err
			}
		}
	}
	return nil
}

// noteRefusal returns an error if proposal shows that a node has seen the result of a change that the replay refused.
func (c *replayCheck) noteRefusal(proposal *wire.Proposal, cause error) error {
	command := proposal.GetCommand()
	if change := command.GetConfigChange(); change != nil {
		previous := change.GetPreviousVersion()
		if earlier := c.refusedConfigs[previous]; earlier != nil && previous > c.state.Config.GetVersion() {
			return fmt.Errorf("changes config version %d, but %w", previous, earlier)
		} else if previous == c.state.Config.GetVersion() {
			c.refusedConfigs[previous+1] = cause
		}
	} else if run, err := block.DecodeRun(command.GetRun()); err == nil {
		timestamp := max(block.Timestamp(proposal.GetTimestamp()), c.state.GetNewestTime())
		for index := range run.Blocks {
			chainHash := block.ExtendChainHash(c.state.ChainHash, c.state.Height+1, timestamp, run.Blocks[index].Header.Hash())
			c.refusedBlocks[chainHash] = refusedBlock{run.Proof, cause}
		}
	}
	return nil
}

func (c *replayCheck) compareRecord(replayed *block.Entry) error {
	if record := c.stored[replayed.Height]; record != nil {
		if entry, err := block.DecodeEntry(record.GetEntry()); err != nil || entry.ChainHash != replayed.ChainHash {
			return fmt.Errorf("gives height %d the chain hash %s, expected %s", replayed.Height, replayed.ChainHash, entry.ChainHash)
		}
		if record.GetConfig() != nil {
			c.recordedConfig = record.GetConfig()
		}
		if !proto.Equal(c.state.Config, c.recordedConfig) {
			return fmt.Errorf("orders height %d under a config with version %d that differs from the recorded one with version %d",
				replayed.Height, c.state.Config.GetVersion(), c.recordedConfig.GetVersion())
		}
	}
	c.recordedConfig = c.state.Config
	return nil
}

// checkNextRecord fails if the replay has ended below a stored block that it refused. A longer chain alone is no
// contradiction, because a damaged log may have lost its last entries, among them the resend of a refused block.
func (c *replayCheck) checkNextRecord() error {
	record := c.stored[c.state.Height+1]
	if record == nil {
		return nil
	}
	entry, err := block.DecodeEntry(record.GetEntry())
	if refused, exists := c.refusedBlocks[entry.ChainHash]; exists && bytes.Equal(refused.proof, record.GetProof()) {
		return fmt.Errorf("%w: the block at height %d was ordered, but %w", ErrReplayDiffers, entry.Height, refused.cause)
	}
	return err
}
