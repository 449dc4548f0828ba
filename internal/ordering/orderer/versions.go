package orderer

import (
	"cmp"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/proof"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// errNewerVersion means that a later release may apply a log entry which this one cannot read. Refusing the command
// could make the states diverge, so the orderer stops before the entry.
var errNewerVersion = errors.New("a release that can read the log")

// maybeProposeActivation makes a leader raise a chain from before version.Min to that version. It waits until it has
// applied the earlier terms' entries, and until a majority has confirmed the configuration that it copies.
func (m *member) maybeProposeActivation() {
	config := m.applier.state.Config
	if chain.IsVersionSupported(config) || !m.raft.isLeader() || !m.isAppliedInTerm() || !m.verifier.IsVerified() {
		return
	}
	// The queue ignores the repetitions of later ticks.
	self := wire.Peer{Name: m.peers.self.name, Role: wire.RoleOrderer}
	m.proposals.handleProposal(self, &wire.Proposal{Proposer: self.Name, RequestId: config.GetVersion(), Command: chain.BuildVersion4Activation(config)})
}

// prepareProposal decodes the data of a log entry into proposal, and makes the checks that need no state.
//
// An unreadable command is merely invalid if the leader that appended it had no newer release than this orderer.
func prepareProposal(data []byte, proposal *wire.Proposal, verifier proof.Verifier) (*chain.Prepared, error) {
	if err := proto.Unmarshal(data, proposal); err != nil {
		return nil, fmt.Errorf("%w: %w", errNewerVersion, err)
	}
	leaderVersion, activeVersion := proposal.GetLeaderVersion(), proposal.GetCommand().GetConfigChange().GetConfig().GetActiveVersion()
	if activeVersion > leaderVersion {
		return nil, fmt.Errorf("%w: active_version is %d, but the ordering leader understands versions up to %d", chain.ErrInvalid, activeVersion, leaderVersion)
	}
	prepared, err := prepareCommand(proposal, verifier)
	if leaderVersion <= version.Max {
		return prepared, err
	}
	if activeVersion > version.Max {
		err = fmt.Errorf("it activates cluster version %d", activeVersion)
	} else if errors.Is(err, chain.ErrInvalidProof) && isProofReadable(proposal.GetCommand().GetRun()) {
		return nil, err
	}
	if err = cmp.Or(err, checkFieldsKnown(proposal)); err != nil {
		return nil, fmt.Errorf("%w: its leader understands cluster version %d and this release %d: %w", errNewerVersion, leaderVersion, version.Max, err)
	}
	return prepared, nil
}

func prepareCommand(proposal *wire.Proposal, verifier proof.Verifier) (*chain.Prepared, error) {
	if record := proposal.GetClockRecord(); record != nil {
		return chain.PrepareClockRecord(record), nil
	}
	if err := chain.CheckRulesOfLeader(proposal.GetCommand(), proposal.GetLeaderVersion()); err != nil {
		return nil, err
	}
	return chain.Prepare(proposal.GetCommand(), verifier)
}

func isProofReadable(encodedRun []byte) bool {
	run, err := block.DecodeRun(encodedRun)
	if err == nil {
		_, err = proof.Describe(run.Proof)
	}
	return err == nil
}

func checkFieldsKnown(message proto.Message) error {
	return protorange.Range(message.ProtoReflect(), func(values protopath.Values) error {
		if nested, isMessage := values.Index(-1).Value.Interface().(protoreflect.Message); isMessage && len(nested.GetUnknown()) > 0 {
			return fmt.Errorf("%s has unknown fields", values.Path)
		}
		return nil
	})
}
