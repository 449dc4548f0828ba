package admin

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/cluster/discovery"
	"github.com/pollard-pay/pollard/internal/cluster/placement"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// model is a cluster under load, with the chain's real rules for configuration changes. Leaders learn of
// changes late, each block is saved on a bare majority, and hosts apply blocks late.
type model struct {
	processes map[string]discovery.Process
	t         *testing.T
	random    *rand.Rand
	view      *chain.View
	shards    []modelShard
	isDead    map[string]bool
	changes   ChangeIndex
	maxLag    time.Duration
	// While isChangeIndexPaused is set, unrecordedConfigs receives the configurations instead of changes.
	isChangeIndexPaused bool
	unrecordedConfigs   []*wire.Config
}

type modelShard struct {
	leaderConfig *wire.Config
	// blocks has the ordered blocks and then the unordered ones.
	blocks []modelBlock
	// appliedCounts has an element for each host that has copied the shard.
	appliedCounts map[string]int
}

type modelBlock struct {
	configVersion uint64
	holders       []string
}

func newModelNode(index, zoneCount int) *wire.NodeConfig {
	node := &wire.NodeConfig{Name: fmt.Sprintf("node-%d", index+1), Address: "host:1", Endpoint: "https://host:2"}
	if zoneCount > 0 {
		node.Zone = fmt.Sprintf("zone-%d", index%zoneCount)
	}
	return node
}

func newModel(t *testing.T, seed uint64, nodeCount, zoneCount, replicaCount int) (*model, *Service) {
	const shardCount = 24
	_, hash := GenerateSecret()
	config := &wire.Config{
		ActiveVersion: version.Max,
		Orderers:      []*wire.OrdererConfig{{Name: "orderer-1"}}, ProofIterations: 1001, ProofTimeMicros: 400_000,
		Provers: []*wire.ProverConfig{{Name: "prover-1", PublicKey: bytes.Repeat([]byte{1}, 32)}},
		Tokens:  []*wire.TokenConfig{{Name: "root", Hash: hash, Scopes: []string{"admin"}}},
	}
	for index := range nodeCount {
		config.Nodes = append(config.Nodes, newModelNode(index, zoneCount))
	}
	var err error
	config.Placements, err = placement.Plan(config.GetNodes(), shardCount, replicaCount)
	requireNoError(t, err)
	m := &model{t: t, random: rand.New(rand.NewPCG(seed, 0)), view: &chain.View{Config: config}, isDead: map[string]bool{}}
	for _, current := range config.GetPlacements() {
		m.view.Shards = append(m.view.Shards, chain.ShardStatus{Epoch: 1, Leader: current.GetReplicas()[0]})
		m.shards = append(m.shards, modelShard{leaderConfig: config, appliedCounts: map[string]int{}})
	}
	service := NewService(m, m, nil)
	service.Changes = &m.changes
	m.changes.RecordConfig(config)
	return m, service
}

func (m *model) drawOneIn(count int) bool { return m.random.IntN(count) == 0 }

// advanceTime runs between any two observations of the service.
func (m *model) advanceTime() {
	m.view = m.view.Clone()
	for index := range m.shards {
		shard, tip := &m.shards[index], &m.view.Shards[index]
		if preferred := m.findPreferredLeader(index); preferred != tip.Leader && m.drawOneIn(8) {
			tip.Leader, tip.Epoch, shard.blocks, shard.leaderConfig = preferred, tip.Epoch+1, shard.blocks[:tip.Number], m.view.Config
		}
		if m.drawOneIn(8) {
			shard.leaderConfig = m.view.Config
		}
		if m.drawOneIn(8) {
			tip.Number = block.Number(len(shard.blocks))
		}
		if holders := m.listLiveReplicas(shard.leaderConfig, index); !m.isDead[tip.Leader] && len(holders) >= m.getMajority() && m.drawOneIn(4) {
			m.random.Shuffle(len(holders), func(a, b int) { holders[a], holders[b] = holders[b], holders[a] })
			shard.blocks = append(shard.blocks, modelBlock{shard.leaderConfig.GetVersion(), holders[:m.getMajority()]})
		}
		for _, node := range chain.ListHosts(m.view.Config, block.ShardID(index)) {
			if !m.isDead[node] && m.drawOneIn(8) {
				shard.appliedCounts[node] = int(tip.Number)
			}
		}
	}
}

// findPreferredLeader returns the current leader unless a majority is live, and one of it is not draining.
func (m *model) findPreferredLeader(shard int) string {
	live := m.listLiveReplicas(m.view.Config, shard)
	if index := slices.IndexFunc(live, func(node string) bool { return !isDraining(m.view.Config, node) }); index >= 0 && len(live) >= m.getMajority() {
		return live[index]
	}
	return m.view.Shards[shard].Leader
}

func (m *model) getMajority() int {
	return chain.ComputeMajority(len(m.view.Config.GetPlacements()[0].GetReplicas()))
}

func (m *model) listLiveReplicas(config *wire.Config, shard int) []string {
	return slices.DeleteFunc(slices.Clone(config.GetPlacements()[shard].GetReplicas()), func(node string) bool { return m.isDead[node] })
}

// checkCopies requires a majority of copies of every block, ordered or not, on the nodes that host its shard.
func (m *model) checkCopies() {
	for index, shard := range m.shards {
		hosts := chain.ListHosts(m.view.Config, block.ShardID(index))
		for node := range shard.appliedCounts {
			if !slices.Contains(hosts, node) {
				delete(shard.appliedCounts, node)
			}
		}
		for position, current := range shard.blocks {
			copyCount := 0
			for _, node := range hosts {
				if shard.appliedCounts[node] > position || slices.Contains(current.holders, node) {
					copyCount++
				}
			}
			if copyCount < m.getMajority() {
				m.t.Fatalf("block %d of shard %d has %d copies on %v, expected %d", position+1, index, copyCount, hosts, m.getMajority())
			}
		}
	}
}

func (m *model) SurveyProcesses(context.Context, []string) map[string]discovery.Process {
	return m.processes
}

func (m *model) View() *chain.View { return m.view }

func (m *model) LedgerTime() block.Timestamp { return m.view.Timestamp }

func (m *model) GetMaxLag() time.Duration { return m.maxLag }

func (m *model) ReadIndex(done func(block.Height, error)) {
	m.advanceTime()
	done(0, nil)
}

// Propose sometimes reports a conflict for a change that it has applied, as a resent proposal does.
func (m *model) Propose(command *wire.Command, done func(error)) {
	m.advanceTime()
	config := command.GetConfigChange().GetConfig()
	err := m.view.ValidateConfigChange(config)
	if err == nil {
		config.Version = command.GetConfigChange().GetPreviousVersion() + 1
		previous := m.view.Clone()
		requireNoError(m.t, m.view.ApplyEvent(chain.Event{Config: config}))
		for index, tip := range m.view.Shards {
			if shard := &m.shards[index]; tip.Epoch != previous.Shards[index].Epoch { // A repair has ended the epoch.
				shard.blocks, shard.leaderConfig = shard.blocks[:tip.Number], config
			}
		}
		m.unrecordedConfigs = append(m.unrecordedConfigs, config)
		if !m.isChangeIndexPaused {
			m.resumeChangeIndex()
		}
		m.checkCopies()
		if m.drawOneIn(4) {
			err = chain.ErrConflict
		}
	}
	done(err)
}

func (m *model) resumeChangeIndex() {
	for _, config := range m.unrecordedConfigs {
		m.changes.RecordConfig(config)
	}
	m.isChangeIndexPaused, m.unrecordedConfigs = false, nil
}

func (m *model) GetReplicaReports(_ time.Duration, done func([]*wire.ReplicaReport)) {
	m.advanceTime()
	var reports []*wire.ReplicaReport
	for index, shard := range m.shards {
		tip, configVersion := m.view.Shards[index], shard.leaderConfig.GetVersion()
		if unordered := shard.blocks[tip.Number:]; len(unordered) > 0 {
			configVersion = unordered[0].configVersion
		}
		for node, appliedCount := range shard.appliedCounts {
			if !m.isDead[node] {
				reports = append(reports, &wire.ReplicaReport{
					Node: node, Shard: uint32(index), State: wire.ReplicaReady, Number: uint64(appliedCount),
					Leading: node == tip.Leader, Epoch: uint64(tip.Epoch), ConfigVersion: configVersion,
				})
			}
		}
	}
	done(reports)
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
