package dispatcher

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/proof"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/platform/simulator"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/prover"
	"github.com/pollard-pay/pollard/internal/prover/worker"
)

const (
	iterationTime = 10 * time.Millisecond
	blockInterval = 250 * time.Millisecond
	proofTime     = proof.MinProofTime
)

var testChainID = block.Hash{7}

// fakeProver takes one step per iteration, and logs the step's index. Its proof is the key, the iteration count and, if
// the log is right, the header hashes.
type fakeProver struct {
	key        ed25519.PublicKey
	hashes     []block.Hash
	iterations uint64
	log        []byte
	// stepCount counts the steps of all provers.
	stepCount *int
}

func (p *fakeProver) PublicKey() ed25519.PublicKey { return p.key }

func (p *fakeProver) Begin(hashes []block.Hash, iterations uint64) proof.Evaluation {
	return &fakeProver{key: p.key, hashes: hashes, iterations: iterations, stepCount: p.stepCount}
}

func (p *fakeProver) Step() float64 {
	*p.stepCount++
	p.log = append(p.log, byte(len(p.log)))
	return p.GetProgress().Fraction
}

func (p *fakeProver) GetProgress() proof.Progress {
	return proof.Progress{Fraction: float64(len(p.log)) / float64(p.iterations), Log: slices.Clip(p.log)}
}

func (p *fakeProver) Resume(progress proof.Progress) error {
	p.log = slices.Clone(progress.Log)
	return nil
}

func (p *fakeProver) Finish(time.Duration) []byte {
	for index, value := range p.log {
		if value != byte(index) {
			p.hashes = nil
		}
	}
	return append(binary.LittleEndian.AppendUint64(slices.Clone(p.key), p.iterations), slices.Concat(prover.EncodeHashes(p.hashes)...)...)
}

type fakeVerifier struct{}

func (fakeVerifier) Verify(hashes []block.Hash, encoded []byte) (proof.Claim, error) {
	if !bytes.HasPrefix(encoded[ed25519.PublicKeySize+8:], slices.Concat(prover.EncodeHashes(hashes)...)) {
		return proof.Claim{}, errors.New("proof covers other headers")
	}
	return decodeClaim(encoded), nil
}

func decodeClaim(encoded []byte) proof.Claim {
	return proof.Claim{PublicKey: encoded[:ed25519.PublicKeySize], Iterations: binary.LittleEndian.Uint64(encoded[ed25519.PublicKeySize:])}
}

type clusterOptions struct {
	seed                                            uint64
	nodeCount, shardCount, proverCount, workerCount int
	maxBlocksPerProof                               uint32
	proofTime                                       time.Duration
}

type testProver struct {
	process  *simulator.Process
	handler  wire.Handler
	slowdown float64
	jobCount int
}

type testShard struct {
	builder     *state.Builder
	hashes      []block.Hash
	sealTimes   map[block.Number]time.Duration // of the blocks without a result
	resultCount int
	leader      *Dispatcher
	blocks      []*state.SealedBlock
}

// testCluster is dispatchers and servers in simulated time. It checks that each block gets one valid result.
type testCluster struct {
	*simulator.Scheduler
	t           testing.TB
	options     clusterOptions
	network     *simulator.Network
	config      *wire.Config
	dispatchers []*Dispatcher
	nodes       []*simulator.Process
	provers     map[string]*testProver
	shards      []*testShard

	results                                         []Result
	latencies                                       []time.Duration
	pendingCount, jobCount, messageCount, stepCount int
	lastJobProver                                   string
}

func newTestCluster(t testing.TB, options clusterOptions) *testCluster {
	options.proofTime = cmp.Or(options.proofTime, proofTime)
	c := &testCluster{Scheduler: simulator.NewScheduler(options.seed), t: t, options: options, provers: map[string]*testProver{}}
	c.network = c.NewNetwork()
	c.network.Filter = c.countMessage
	c.config = &wire.Config{
		ProofIterations: uint64(options.proofTime / iterationTime), ProofTimeMicros: uint64(options.proofTime.Microseconds()),
		MaxBlocksPerProof: options.maxBlocksPerProof,
	}
	for index := range options.proverCount {
		name := fmt.Sprint("prover-", index+1)
		c.config.Provers = append(c.config.Provers, &wire.ProverConfig{Name: name, PublicKey: deriveKey(name)})
		c.startProver(name)
	}
	for index := range cmp.Or(options.nodeCount, 1) {
		process, name := c.NewProcess(), fmt.Sprint("node-", index+1)
		endpoint := c.network.Attach(process, wire.Peer{Name: name, Role: wire.RoleNode})
		dispatcher := New(Options{Name: name, Loop: process.NewLoop(""), Network: endpoint, Verifier: fakeVerifier{}, OnResult: c.recordResult})
		endpoint.Handler = dispatcher.HandleMessage
		c.dispatchers, c.nodes = append(c.dispatchers, dispatcher), append(c.nodes, process)
	}
	for shard := range options.shardCount {
		shardState := state.NewState(state.SaltKey{}, block.ShardID(shard), options.shardCount, 2, func(uint64) state.Account { return state.Account{Balance: 1 << 40} })
		c.shards = append(c.shards, &testShard{builder: state.NewBuilder(shardState, testChainID, 1, 0, block.Hash{}), sealTimes: map[block.Number]time.Duration{}})
		c.shards[shard].leader = c.dispatchers[shard%len(c.dispatchers)]
	}
	c.changeConfig(func(*wire.Config) {})
	c.RunFor(100 * time.Millisecond)
	return c
}

func deriveKey(name string) ed25519.PublicKey {
	key := sha256.Sum256([]byte(name))
	return key[:]
}

func (c *testCluster) countMessage(_ wire.Peer, to string, message proto.Message) bool {
	c.messageCount++
	if _, isJob := message.(*wire.ProofJob); isJob {
		c.jobCount++
		c.provers[to].jobCount++
		c.lastJobProver = to
	}
	return true
}

func (c *testCluster) startProver(name string) {
	prover := &testProver{process: c.NewProcess(), slowdown: 1}
	c.provers[name] = prover
	loop, endpoint := prover.process.NewLoop(""), c.network.Attach(prover.process, wire.Peer{Name: name, Role: wire.RoleProver})
	endpoint.Handler = worker.NewServer(worker.Options{
		Loop: loop, Network: endpoint, ChainID: testChainID, Prover: &fakeProver{key: deriveKey(name), stepCount: &c.stepCount}, Workers: c.options.workerCount,
		RunStep: func(work, done func()) {
			loop.AfterFunc(time.Duration(float64(iterationTime)*prover.slowdown), func() {
				work()
				done()
			})
		},
	}).HandleMessage
	prover.handler = endpoint.Handler
}

func (c *testCluster) changeConfig(change func(*wire.Config)) {
	c.config = proto.CloneOf(c.config)
	change(c.config)
	for _, dispatcher := range c.dispatchers {
		dispatcher.SetConfig(c.config)
	}
}

func (c *testCluster) sealBlock(shard block.ShardID, weight int) *state.SealedBlock {
	builder := c.shards[shard].builder
	builder.OpenBlock(1)
	operation := block.Operation{ID: block.OperationID{1}, From: block.NewAccountID(shard, 0, len(c.shards)), To: block.NewAccountID(shard, 1, len(c.shards)), Amount: 1}
	for range weight {
		builder.Execute(&operation)
	}
	return builder.Seal()
}

func (c *testCluster) enqueueBlock(sealed *state.SealedBlock) { c.enqueueBlockWithAge(sealed, 0) }

func (c *testCluster) enqueueBlockWithAge(sealed *state.SealedBlock, age time.Duration) {
	shard := c.shards[sealed.Header.Shard]
	shard.hashes, shard.sealTimes[sealed.Header.Number] = append(shard.hashes, sealed.Header.Hash()), c.Now()
	c.pendingCount++
	shard.blocks = append(shard.blocks, sealed)
	shard.leader.Enqueue(sealed, shard.leader.options.Loop.Now().Add(-age))
}

func (c *testCluster) recordResult(result Result) {
	shard := c.shards[result.Shard]
	if result.Refusal == nil {
		if _, err := (fakeVerifier{}).Verify(shard.hashes[result.FirstNumber-1:][:len(result.Hashes)], result.Proof); err != nil {
			c.t.Fatal(err)
		}
	}
	for offset := range block.Number(len(result.Hashes)) {
		sealTime, isPending := shard.sealTimes[result.FirstNumber+offset]
		if !isPending {
			c.t.Fatalf("block %d of shard %d has a second result", result.FirstNumber+offset, result.Shard)
		}
		delete(shard.sealTimes, result.FirstNumber+offset)
		c.latencies = append(c.latencies, c.Now()-sealTime)
	}
	shard.resultCount++
	c.pendingCount -= len(result.Hashes)
	c.results = append(c.results, result)
}

// runLoad seals one small block per shard and blockInterval, staggered, for duration.
func (c *testCluster) runLoad(duration time.Duration) {
	for range duration / blockInterval {
		for shard := range c.shards {
			c.enqueueBlock(c.sealBlock(block.ShardID(shard), 1))
			c.RunFor(blockInterval / time.Duration(len(c.shards)))
		}
	}
}

// requireResults fails unless every block since the last call has a result within limit of its seal.
func (c *testCluster) requireResults(limit time.Duration) {
	c.t.Helper()
	c.RunFor(limit)
	if c.pendingCount > 0 {
		c.t.Fatalf("seed %d: %d blocks have no result after %s", c.options.seed, c.pendingCount, limit)
	}
	if worst := slices.Max(c.latencies); worst > limit {
		c.t.Fatalf("seed %d: the highest latency is %s, expected at most %s", c.options.seed, worst, limit)
	}
	c.latencies = nil
}

func (c *testCluster) listBlockCounts() (counts []int) {
	for _, result := range c.results {
		counts = append(counts, len(result.Hashes))
	}
	return counts
}
