package chain

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func TestValidateGenesisNamesTheCause(t *testing.T) {
	for expected, change := range map[string]func(*wire.Genesis){
		"format_version is 2":            func(g *wire.Genesis) { g.FormatVersion++ },
		"1 less than the supply":         func(g *wire.Genesis) { g.Supply++ },
		"more than the supply":           func(g *wire.Genesis) { g.Supply-- },
		"state_root of shard 1":          func(g *wire.Genesis) { g.Shards[1].StateRoot = nil },
		"2 placements":                   func(g *wire.Genesis) { g.Config.Placements = g.Config.Placements[1:] },
		"shard 1: node-1 hosts two":      func(g *wire.Genesis) { g.Config.Placements[1].Replicas[1] = "node-1" },
		"shard 1: node-2 hosts two":      func(g *wire.Genesis) { g.Config.Placements[1].Learners = []string{"node-2"} },
		`"node-9" is not in the config`:  func(g *wire.Genesis) { g.Config.Placements[0].Replicas[1] = "node-9" },
		"0 replicas":                     func(g *wire.Genesis) { g.Config.Placements[0].Replicas = nil },
		`zone "a" holds [node-1 node-4]`: func(g *wire.Genesis) { g.Config.Placements[0].Replicas[1] = "node-4" },
		"a majority of the 5 orderers":   func(g *wire.Genesis) { g.Config.Orderers[2].Zone = "a" },
		"to all or to none":              func(g *wire.Genesis) { g.Config.Nodes[2].Zone = "" },
		`"node-1" is used twice`:         func(g *wire.Genesis) { g.Config.Provers[0].Name = "node-1" },
		"the same public_key":            func(g *wire.Genesis) { g.Config.Provers[0].PublicKey = getPublicKey(revokedKey) },
		"pinned to shard 3":              func(g *wire.Genesis) { g.Config.Provers[0].Shards = []uint32{3} },
		"proof_iterations is 0":          func(g *wire.Genesis) { g.Config.ProofIterations = 0 },
		`are ["root"]`: func(g *wire.Genesis) {
			g.Config.Tokens = []*wire.TokenConfig{{Name: "wallet", Hash: make([]byte, 32), Scopes: []string{"root"}}}
		},
	} {
		genesis := newTestGenesis()
		change(genesis)
		if err := ValidateGenesis(genesis); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("got error %v, expected it to contain %q", err, expected)
		}
	}
}

func TestChainIDCoversAllButConfig(t *testing.T) {
	original := ComputeChainID(newTestGenesis())
	for name, change := range map[string]func(*wire.Genesis){
		"config":          func(g *wire.Genesis) { g.Config = nil },
		"salt_key":        func(g *wire.Genesis) { g.SaltKey = []byte{1} },
		"created_at":      func(g *wire.Genesis) { g.CreatedAt++ },
		"supply":          func(g *wire.Genesis) { g.Supply++ },
		"uniform_balance": func(g *wire.Genesis) { g.UniformBalance++ },
		"account_count":   func(g *wire.Genesis) { g.Shards[2].AccountCount++ },
		"state_root":      func(g *wire.Genesis) { g.Shards[2].StateRoot[31]++ },
	} {
		genesis := newTestGenesis()
		change(genesis)
		if isSame := ComputeChainID(genesis) == original; isSame != (name == "config") {
			t.Errorf("after a change of %s, chain ID is the same: %t", name, isSame)
		}
	}
}

func (c *testChain) buildConfigChange(change func(*wire.Config)) *wire.Command {
	next := proto.CloneOf(c.state.Config)
	change(next)
	return &wire.Command{Command: &wire.Command_ConfigChange{
		ConfigChange: &wire.ConfigChange{PreviousVersion: c.state.Config.GetVersion(), Config: next},
	}}
}

// buildPlacementChange places shard 0 on the nodes whose numbers are the digits of replicas and learners.
func (c *testChain) buildPlacementChange(replicas, learners string) *wire.Command {
	listNodes := func(digits string) (names []string) {
		for _, digit := range digits {
			names = append(names, "node-"+string(digit))
		}
		return names
	}
	return c.buildConfigChange(func(config *wire.Config) {
		config.Placements[0] = &wire.Placement{Replicas: listNodes(replicas), Learners: listNodes(learners)}
		for _, node := range config.GetNodes() {
			node.Zone = ""
		}
	})
}

func TestReplicasMoveOnlyInSafeSteps(t *testing.T) {
	chain := newTestChain(t)
	chain.expectRefusal("not a learner", chain.buildPlacementChange("124", ""), ErrInvalid)
	addLearners, stale := chain.buildPlacementChange("123", "45"), chain.buildPlacementChange("321", "")
	chain.expectEvents(addLearners, 1)
	chain.expectEvents(addLearners, 0)
	if shards := ListHostedShards(chain.state.Config, "node-4"); len(shards) != 1 || shards[0] != 0 {
		t.Errorf("node-4 hosts %v, expected shard 0", shards)
	}
	chain.expectRefusal("stale version", stale, ErrConflict)
	chain.expectRefusal("claim of a learner", newClaim(0, 1, "node-4", 1), ErrConflict)
	chain.expectRefusal("two swapped", chain.buildPlacementChange("145", ""), ErrInvalid)
	chain.expectRefusal("two removed", chain.buildPlacementChange("1", ""), ErrInvalid)
	chain.expectRefusal("leader removed", chain.buildPlacementChange("423", "5"), ErrConflict)
	chain.expectEvents(newClaim(0, 1, "node-2", 1), 1)
	chain.expectEvents(chain.buildPlacementChange("423", "5"), 1)
	chain.expectRefusal("claim of a removed replica", newClaim(0, 2, "node-1", 1), ErrConflict)
}

func TestOnlyReplicaCannotBeSwapped(t *testing.T) {
	before := &wire.Placement{Replicas: []string{"node-1"}, Learners: []string{"node-2"}}
	if checkPlacementStep(before, &wire.Placement{Replicas: []string{"node-2"}}) == nil {
		t.Error("the only replica was swapped in one step")
	}
}

func TestConfigChangeAppliesToLaterProofs(t *testing.T) {
	chain := newTestChain(t)
	chain.expectRefusal("renamed orderer", chain.buildConfigChange(func(c *wire.Config) { c.Orderers[0].Name = "new" }), ErrInvalid)
	chain.expectRefusal("restored key", chain.buildConfigChange(func(c *wire.Config) { c.Provers[1].Revoked = false }), ErrInvalid)
	chain.expectEvents(chain.buildConfigChange(func(c *wire.Config) {
		c.Provers[0].Revoked = true
		c.Provers = append(c.Provers, &wire.ProverConfig{Name: "prover-3", PublicKey: getPublicKey(unregisteredKey)})
	}), 1)
	honest := chain.buildBlock(0, nil, 5)
	chain.expectRefusal("revoked key", newRun(honest), ErrInvalidProof)
	chain.expectEvents(newRunWithProof(proveBlocks(unregisteredKey, testIterations, honest), honest), 1)
}
