package orderer_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/ordering/orderer"
	"github.com/pollard-pay/pollard/internal/ordering/storage"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// editStorage opens the data of a stopped orderer.
func (c *cluster) editStorage(host *machine, edit func(*storage.Storage)) {
	c.t.Helper()
	data, err := storage.Open(storage.Options{
		FS: host.disk.Mount(c.NewProcess()), Directory: dataDirectory, ChainID: chain.ComputeChainID(c.genesis), Name: host.name, DisableBackgroundWork: true,
	})
	c.requireNoError(err)
	edit(data)
	c.requireNoError(data.Close())
}

// rewriteLog changes each proposal in the log of a stopped orderer.
func (c *cluster) rewriteLog(host *machine, change func(*wire.Proposal)) {
	c.editStorage(host, func(data *storage.Storage) {
		content, err := data.Log.Load()
		c.requireNoError(err)
		for _, entry := range content.Entries {
			if proposal := new(wire.Proposal); len(entry.GetData()) > 0 {
				c.requireNoError(proto.Unmarshal(entry.GetData(), proposal))
				change(proposal)
				entry.Data, _ = proto.Marshal(proposal)
			}
		}
		c.requireNoError(data.Log.Write([]storage.LogChange{{Entries: content.Entries}}))
	})
}

func buildTokens(name, scope string) []*wire.TokenConfig {
	return []*wire.TokenConfig{{Name: name, Hash: make([]byte, 32), Scopes: []string{scope}}}
}

// stopAfterRefusedToken returns a stopped cluster whose logs have a refused token "nightly", an accepted token "kept" and 3 blocks.
func stopAfterRefusedToken(t *testing.T) *cluster {
	c := startCluster(t, 1)
	config := proto.CloneOf(c.genesis.GetConfig())
	config.Tokens = buildTokens("nightly", "unknown")
	command := &wire.Command{Command: &wire.Command_ConfigChange{ConfigChange: &wire.ConfigChange{Config: config}}}
	if err := c.proposeCommand(c.nodes[0], command); !errors.Is(err, chain.ErrInvalid) {
		t.Fatalf("error is %v, expected %v", err, chain.ErrInvalid)
	}
	c.changeConfig(func(config *wire.Config) { config.Tokens = buildTokens("kept", "read") })
	c.orderBlocks(3)
	c.changeConfig(func(config *wire.Config) { config.Tokens = buildTokens("leaked", "admin") })
	c.changeConfig(func(config *wire.Config) { config.Tokens = nil })
	c.RunFor(2 * time.Second)
	c.cutPower(c.listMachines()...)
	return c
}

func setScope(proposal *wire.Proposal, tokenName, scope string) {
	for _, token := range proposal.GetCommand().GetConfigChange().GetConfig().GetTokens() {
		if token.GetName() == tokenName {
			token.Scopes = []string{scope}
		}
	}
}

// A rewritten log stands for a release with other rules: in both cases the replay has another result than the first run.
func TestOrdererWhoseReplayDiffersKeepsItsDataAndDoesNotStart(t *testing.T) {
	t.Parallel()
	c := stopAfterRefusedToken(t)
	for expected, change := range map[string]func(*wire.Proposal){
		"differs from the recorded one": func(proposal *wire.Proposal) { setScope(proposal, "nightly", "backup") },
		"changes config version 2":      func(proposal *wire.Proposal) { setScope(proposal, "leaked", "unknown") },
		"gives height 1 the chain hash": func(proposal *wire.Proposal) { proposal.Timestamp++ },
		"height 1 was ordered": func(proposal *wire.Proposal) {
			if claim := proposal.GetCommand().GetEpochClaim(); claim != nil {
				claim.Leader = "unknown"
			}
		},
	} {
		host := &machine{name: c.orderers[0].name, disk: c.orderers[0].disk.Clone()}
		c.rewriteLog(host, change)
		c.requireReplayDiffers(host, expected)
	}
}

func (c *cluster) requireReplayDiffers(host *machine, expected string) {
	c.t.Helper()
	for range 2 {
		process := c.NewProcess()
		_, err := orderer.New(orderer.Options{
			Name: host.name, Loop: process.NewLoop(""), FS: host.disk.Mount(process), Directory: dataDirectory,
			Genesis: c.genesis, Verifier: fixedVerifier{}, Tuning: orderer.Tuning{DisableBackgroundWork: true},
		})
		if !errors.Is(err, orderer.ErrReplayDiffers) || !strings.Contains(err.Error(), expected) {
			c.t.Fatalf("error is %v, expected ErrReplayDiffers with %q", err, expected)
		}
	}
	if hasQuarantinedData(host) {
		c.t.Errorf("the data was moved aside after %q", expected)
	}
}

func TestLastConfigChangeThatReplaysDifferentlyIsDetected(t *testing.T) {
	t.Parallel()
	for scope, replayedScope := range map[string]string{"read": "unknown", "unknown": "read"} {
		c := startCluster(t, 1)
		config := proto.CloneOf(c.genesis.GetConfig())
		config.Tokens = buildTokens("last", scope)
		err := c.proposeCommand(c.nodes[0], &wire.Command{Command: &wire.Command_ConfigChange{ConfigChange: &wire.ConfigChange{Config: config}}})
		if (err == nil) != (scope == "read") {
			t.Fatalf("the error for scope %q is %v", scope, err)
		}
		c.RunFor(2 * time.Second)
		c.cutPower(c.listMachines()...)
		for _, host := range c.orderers {
			changed := &machine{name: host.name, disk: host.disk.Clone()}
			c.rewriteLog(changed, func(proposal *wire.Proposal) { setScope(proposal, "last", replayedScope) })
			c.requireReplayDiffers(changed, "differs from the stored result")
		}
		c.startMachines(c.listMachines()...)
		c.orderBlocks(1)
	}
}

func TestLossOfTheEntryThatResentARefusedBlockIsNoContradiction(t *testing.T) {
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
		lastIndex := content.Entries[len(content.Entries)-1].GetIndex()
		content.HardState.Commit = new(lastIndex - 1)
		c.requireNoError(data.Log.Write([]storage.LogChange{{TruncateIndex: lastIndex, HardState: content.HardState}}))
	})
	c.startMachines(host)
	c.requireStoredChain(host)
}

func hasQuarantinedData(host *machine) bool {
	return slices.ContainsFunc(host.disk.ListFiles(), func(path string) bool { return strings.Contains(path, "damaged") })
}
