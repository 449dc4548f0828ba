package orderer_test

import (
	"errors"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/ordering/orderer"
	"github.com/pollard-pay/pollard/internal/ordering/storage"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/test/knownbug"
)

// This is TestLossOfTheEntryThatResentARefusedBlockIsNoContradiction with a log that has both copies of the block at one
// timestamp, as the entries of one batch do.
func TestKnownBugOrdererStartsAfterTheLossOfAResendWithAnEqualTimestamp(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	node, host := c.nodes[0], c.orderers[0]
	view := node.client.View().Clone()
	view.Shards[0].Epoch++
	command := buildRunCommand(buildHeader(view, 0, nil), nil, validProof)
	if err := c.proposeCommand(node, command); !errors.Is(err, chain.ErrConflict) {
		t.Fatalf("error is %v, expected %v", err, chain.ErrConflict)
	}
	claim := buildClaimCommand(0, 2)
	claim.GetEpochClaim().PreviousEpoch = 1
	c.requireNoError(c.proposeCommand(node, claim))
	c.requireNoError(c.proposeCommand(node, command))
	c.RunFor(2 * time.Second)
	c.cutPower(host)
	c.editStorage(host, func(data *storage.Storage) {
		content, err := data.Log.Load()
		c.requireNoError(err)
		batch, resend := content.Entries[len(content.Entries)-3:], new(wire.Proposal)
		c.requireNoError(proto.Unmarshal(batch[2].GetData(), resend))
		for _, entry := range batch[:2] {
			proposal := new(wire.Proposal)
			c.requireNoError(proto.Unmarshal(entry.GetData(), proposal))
			proposal.Timestamp = resend.GetTimestamp()
			entry.Data, err = proto.Marshal(proposal)
			c.requireNoError(err)
		}
		content.HardState.Commit = new(batch[1].GetIndex())
		c.requireNoError(data.Log.Write([]storage.LogChange{{TruncateIndex: batch[0].GetIndex(), Entries: batch[:2], HardState: content.HardState}}))
	})
	process := c.NewProcess()
	_, err := orderer.New(orderer.Options{
		Name: host.name, Loop: process.NewLoop(""), FS: host.disk.Mount(process), Directory: dataDirectory, Logger: c.newLogger(host.name),
		Network: c.network.Attach(process, wire.Peer{Name: host.name, Role: wire.RoleOrderer}),
		Genesis: c.genesis, Verifier: fixedVerifier{}, Tuning: orderer.Tuning{DisableBackgroundWork: true},
	})
	knownbug.ExpectFailure(t, "the replay of the log contradicts the stored chain.* was ordered, but", err)
}
