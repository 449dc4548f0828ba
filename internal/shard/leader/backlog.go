package leader

import (
	"slices"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/ledger/state"
)

// Block is a sealed block on its way through replication, proving and ordering.
type Block struct {
	// SealedBlock is nil until the block is hashed.
	*state.SealedBlock
	Number block.Number
	// The times at which the block reached each stage. An adopted block has no OpenTime.
	OpenTime, SealTime, DurableTime, ProvenTime time.Time

	body   *block.Body
	closed *state.ClosedBlock
	weight int
	// callerWeights attributes the block's operations.
	callerWeights map[string]int
	// configVersion is the oldest configuration under whose placement the body may be found durable. It is 0 for an
	// adopted block, which an earlier leader may have submitted.
	configVersion uint64
	replication
}

// Hash computes the block's header and witness. It takes milliseconds, and may run on any goroutine.
func (b *Block) Hash() *state.SealedBlock { return b.closed.Seal() }

func (b *Block) isHashed() bool { return b.SealedBlock != nil }

// backlog holds what the leader has executed and the store has not yet committed: the sealed blocks and, through the
// builder, the open one. With the store it is the complete record of the shard's IDs and payments.
type backlog struct {
	env     *environment
	builder *state.Builder

	// blocks are consecutive, and nextNumber is the number of the open block or of the next one.
	blocks     []*Block
	nextNumber block.Number
	// unhashedWeights are those of the newest blocks, which have no header yet. The first hashingCount are being hashed.
	unhashedWeights []int
	hashingCount    int
	// weight is the sum over blocks, and callerWeights that of their callerWeights.
	weight        int
	callerWeights map[string]int

	pending    pendingIndex
	refunds    refundIndex
	lateDebits lateDebitIndexes
}

func newBacklog(env *environment, builder *state.Builder, tipNumber block.Number, adopted []*state.SealedBlock) *backlog {
	b := &backlog{env: env, builder: builder, nextNumber: tipNumber + 1, callerWeights: make(map[string]int), pending: newPendingIndex()}
	b.refunds = refundIndex{shard: env.Shard, shardCount: builder.State().ShardCount()}
	for _, sealed := range adopted {
		number := sealed.Header.Number
		b.blocks = append(b.blocks, &Block{SealedBlock: sealed, Number: number, body: sealed.Body, weight: sealed.Header.Weight})
		b.weight += sealed.Header.Weight
		for position := range sealed.Body.Operations {
			b.indexOperation(&sealed.Body.Operations[position], location{number, int32(position)})
		}
	}
	return b
}

func (b *backlog) indexOperation(operation *block.Operation, at location) {
	if operation.Kind.HasID() {
		b.pending.add(operation.Key(), at)
	}
}

// recordOperation indexes the open block's operation at position, and returns its receipt.
func (b *backlog) recordOperation(position int) receipt.Receipt {
	executed := &b.builder.Operations()[position]
	b.indexOperation(executed, location{b.nextNumber, int32(position)})
	b.refunds.recordOperation(executed)
	return receipt.NewPending(executed, b.env.Shard, b.env.Epoch, b.nextNumber)
}

// getCommittedNumber returns the store's tip.
func (b *backlog) getCommittedNumber() block.Number {
	return b.nextNumber - 1 - block.Number(len(b.blocks))
}

// findBlock returns the sealed block with the number, or nil.
func (b *backlog) findBlock(number block.Number) *Block {
	if committed := b.getCommittedNumber(); committed < number && number < b.nextNumber {
		return b.blocks[number-committed-1]
	}
	return nil
}

// findPending returns the executed operation with the key and its receipt, or nil.
func (b *backlog) findPending(key block.Key) (*block.Operation, receipt.Receipt) {
	for found := range b.pending.listCandidates(key) {
		operations, epoch := b.builder.Operations(), b.env.Epoch
		if sealed := b.findBlock(found.number); sealed != nil {
			operations, epoch = sealed.body.Operations, sealed.body.Epoch
		}
		if operation := &operations[found.position]; operation.Key() == key {
			return operation, receipt.NewPending(operation, b.env.Shard, epoch, found.number)
		}
	}
	return nil, receipt.Receipt{}
}

// listUnordered returns the blocks above the chain's tip.
func (b *backlog) listUnordered() []*Block {
	orderedCount := int(b.env.getStatus().Number) - int(b.getCommittedNumber())
	return b.blocks[min(max(orderedCount, 0), len(b.blocks)):]
}

func (b *backlog) listUnhashed() []*Block { return b.blocks[len(b.blocks)-len(b.unhashedWeights):] }

func (b *backlog) getAge() time.Duration {
	if len(b.blocks) == 0 || b.blocks[0].SealTime.IsZero() {
		return 0
	}
	return b.env.Now.Sub(b.blocks[0].SealTime)
}

// appendBlock adds a block that was just closed. Blocks are hashed one at a time, in order.
func (b *backlog) appendBlock(closed *Block) {
	closed.Number, closed.body = b.nextNumber, closed.closed.Body
	b.blocks, b.nextNumber, b.weight = append(b.blocks, closed), b.nextNumber+1, b.weight+closed.weight
	for caller, weight := range closed.callerWeights {
		b.callerWeights[caller] += weight
	}
	b.unhashedWeights = append(b.unhashedWeights, closed.weight)
	b.startHashing()
}

// startHashing passes on several blocks if they wait, since hashing would otherwise idle after each until a busy loop
// has taken the result.
func (b *backlog) startHashing() {
	if b.hashingCount == 0 && len(b.unhashedWeights) > 0 {
		b.hashingCount = min(len(b.unhashedWeights), maxHashedBlocks)
		b.env.ready.ToHash = slices.Clone(b.listUnhashed()[:b.hashingCount])
	}
}

// completeHashing returns the block that sealed completes.
func (b *backlog) completeHashing(sealed *state.SealedBlock) *Block {
	hashed := b.listUnhashed()[0]
	hashed.SealedBlock, hashed.closed = sealed, nil
	b.unhashedWeights, b.hashingCount = b.unhashedWeights[1:], b.hashingCount-1
	b.startHashing()
	return hashed
}

// removeOldest removes the block that the store commits.
func (b *backlog) removeOldest() *Block {
	oldest := b.blocks[0]
	b.blocks[0], b.blocks = nil, b.blocks[1:]
	b.weight -= oldest.weight
	for caller, weight := range oldest.callerWeights {
		b.callerWeights[caller] -= weight
		if b.callerWeights[caller] == 0 {
			delete(b.callerWeights, caller)
		}
	}
	for index := range oldest.body.Operations {
		if oldest.body.Operations[index].Kind.HasID() {
			b.pending.removeOldest(1)
		}
	}
	b.refunds.releaseBlock(oldest.body)
	return oldest
}
