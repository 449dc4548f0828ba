package simulation

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/ordering/orderer"
	"github.com/pollard-pay/pollard/internal/platform/simulator"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/replica"
	"github.com/pollard-pay/pollard/internal/shard/store"
)

const (
	ordererCount     = 5
	accountsPerShard = 5
	initialBalance   = 1000
	treasuryAccount  = 1
	treasuryBalance  = 1_000_000
)

// parameters are what a seed decides before the cluster starts.
type parameters struct {
	shardCount, nodeCount, replicaCount, proverCount, workerCount int
	// nodeCoreCount, unless 0, makes the loops of each node share so many cores.
	nodeCoreCount int
	// areProversPinned gives each shard one prover and no spare.
	areProversPinned  bool
	proofTime         time.Duration
	maxBlocksPerProof uint32
	// activeVersion is the cluster version, or 0 for version.Max.
	activeVersion uint32
	// deadNodeTimeoutMicros is nil for the default, which no run reaches.
	deadNodeTimeoutMicros *uint64

	// reservedPayerCount keeps the random clients from so many accounts of each shard, from loadPayerIndex on. A drained payer waits for
	// the ordering of its debits, which a measurement would take for a delay of the provers or the links.
	reservedPayerCount uint64

	callInterval       time.Duration
	timeOrderedIDShare float64
	maxLatency         time.Duration

	hasLocation    bool
	localRetention time.Duration

	shardTuning   replica.Tuning
	ordererTuning orderer.Tuning
}

func drawParameters(s *simulator.Scheduler) parameters {
	p := parameters{
		shardCount: drawElement(s, 2, 2, 3, 4), nodeCount: drawElement(s, 3, 3, 4, 4, 5, 6), replicaCount: 3,
		proverCount: drawElement(s, 2, 2, 3), workerCount: drawElement(s, 1, 2, 8), areProversPinned: s.DrawBool(0.2),
		proofTime: drawProofTime(s), maxBlocksPerProof: drawElement[uint32](s, 0, 0, 1, 3),

		callInterval:       time.Duration(drawElement(s, 15, 40, 40, 200)) * time.Millisecond,
		timeOrderedIDShare: drawElement(s, 0, 0.5, 1),
		maxLatency:         time.Duration(drawElement(s, 500, 500, 2000, 8000)) * time.Microsecond,

		// 0 selects a production default.
		shardTuning: replica.Tuning{
			RepairGap: drawElement(s, 1, 4, 0), StandbyAccounts: drawElement[uint64](s, 1, 0), ChunkBytes: drawElement(s, 1000, 8000, 0),
			Store: store.Tuning{
				SegmentBytes: drawElement(s, 2000, 10000, 0), MemtableEntries: drawElement(s, 100, 400, 0), SnapshotEntries: drawElement(s, 200, 1000, 0),
				ScrubInterval: drawElement(s, 5*time.Second, 0),
			},
		},
		ordererTuning: orderer.Tuning{
			CheckpointEntries: drawElement(s, 4, 30, 0), RetainedEntries: drawElement(s, 8, 40, 0),
			SnapshotChunkBytes: drawElement(s, 500, 0), DisableBackgroundWork: true,
		},
	}
	// Half of the seeds relay appends, as orderers otherwise do only from a million transfers a second.
	if p.ordererTuning.SnapshotChunkBytes != 0 {
		p.ordererTuning.RelayBytesPerSecond = 1
	}
	if p.nodeCount >= 5 && s.DrawBool(0.3) {
		p.replicaCount = 5
	}
	if p.areProversPinned {
		p.proverCount = p.shardCount
	}
	return p
}

func drawProofTime(s *simulator.Scheduler) time.Duration {
	return time.Duration(drawElement(s, 200, 200, 200, 400, 1000)) * time.Millisecond
}

func (p *parameters) listGenesisAccounts() map[block.AccountID]modelAccount {
	accounts := map[block.AccountID]modelAccount{}
	for id := block.AccountID(1); int(id) <= p.shardCount*accountsPerShard; id++ {
		accounts[id] = modelAccount{exists: true, balance: initialBalance}
	}
	accounts[treasuryAccount] = modelAccount{exists: true, balance: treasuryBalance, treasury: true}
	return accounts
}

func (p *parameters) newGenesisState(id block.ShardID) *state.State {
	accounts := p.listGenesisAccounts()
	return state.NewState(state.SaltKey{}, id, p.shardCount, accountsPerShard, func(index uint64) state.Account {
		account := accounts[block.NewAccountID(id, index, p.shardCount)]
		return state.Account{Balance: uint64(account.balance), Treasury: account.treasury}
	})
}

func (p *parameters) newGenesis() *wire.Genesis {
	config := &wire.Config{Version: 1, ActiveVersion: cmp.Or(p.activeVersion, version.Max), MaxBlocksPerProof: p.maxBlocksPerProof}
	config.DeadNodeTimeoutMicros = p.deadNodeTimeoutMicros
	setProofTime(config, p.proofTime)
	if p.hasLocation {
		config.History = &wire.HistoryConfig{Location: locationName, RetentionMicros: uint64(p.localRetention.Microseconds())}
	}
	for index := range ordererCount {
		config.Orderers = append(config.Orderers, &wire.OrdererConfig{Name: formatName(wire.RoleOrderer, index)})
	}
	for index := range p.nodeCount {
		config.Nodes = append(config.Nodes, &wire.NodeConfig{Name: formatName(wire.RoleNode, index)})
	}
	for index := range p.proverCount {
		config.Provers = append(config.Provers, newProverConfig(formatName(wire.RoleProver, index)))
		if p.areProversPinned {
			config.Provers[index].Shards = []uint32{uint32(index)}
		}
	}
	genesis := &wire.Genesis{
		SaltKey:       make([]byte, len(state.SaltKey{})),
		FormatVersion: chain.FormatVersion, CreatedAt: simulator.StartTime.UnixMicro(), Config: config,
		ShardCount: uint32(p.shardCount),
	}
	for index := range p.shardCount {
		state := p.newGenesisState(block.ShardID(index))
		root, placement := state.ComputeRoot(), &wire.Placement{}
		genesis.Supply += state.TotalMoney()
		for rank := range p.replicaCount {
			placement.Replicas = append(placement.Replicas, formatName(wire.RoleNode, (index*(p.nodeCount/2)+rank)%p.nodeCount))
		}
		config.Placements = append(config.Placements, placement)
		genesis.Shards = append(genesis.Shards,
			&wire.GenesisShard{AccountCount: accountsPerShard, TotalMoney: state.TotalMoney(), StateRoot: root[:]})
	}
	return genesis
}

func formatName(role wire.Role, index int) string { return fmt.Sprintf("%s-%d", role, index+1) }

func deriveProverKey(name string) ed25519.PrivateKey {
	seed := sha256.Sum256([]byte(name))
	return ed25519.NewKeyFromSeed(seed[:])
}

func newProverConfig(name string) *wire.ProverConfig {
	return &wire.ProverConfig{Name: name, PublicKey: deriveProverKey(name).Public().(ed25519.PublicKey)}
}
