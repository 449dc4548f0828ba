package leader

import (
	"slices"

	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/shard/peers"
)

// Copy asks that Block be saved on the nodes Recipients, which may include this one.
type Copy struct {
	Block      *Block
	Recipients []string
}

// replication tracks the copies of one block.
type replication struct {
	copies []savedCopy
	// The body is sent again at resendTick if it is not durable by then. A replica fetches any other missing body
	// itself when it sees the block ordered.
	resendTick, resendCount int
}

// savedCopy is an acknowledgement. It lapses when that replica opens a store again, since the new store may be an
// old or empty one.
type savedCopy struct {
	name    string
	storeID uint64
}

func (r *replication) isSavedBy(member *peers.Member) bool {
	return slices.Contains(r.copies, savedCopy{member.Name, member.Status.GetStoreId()})
}

// isDurable reports whether a majority of the current replicas has the body on disk.
func (r *replication) isDurable(env *environment) bool {
	count := 0
	for index := range env.Voters {
		if r.isSavedBy(&env.Voters[index]) {
			count++
		}
	}
	return count >= chain.ComputeMajority(len(env.Voters))
}

func (b *Block) recordCopy(env *environment, saved savedCopy) {
	if !slices.Contains(b.copies, saved) {
		b.copies = append(b.copies, saved)
	}
	if b.DurableTime.IsZero() && b.isDurable(env) {
		b.DurableTime = env.Now
	}
}

// replicateBlock sends the block to each member that has not acknowledged it.
func replicateBlock(env *environment, sealed *Block) {
	next := Copy{Block: sealed}
	for _, member := range slices.Concat(env.Voters, env.Learners) {
		if member.IsRecent && !sealed.isSavedBy(&member) {
			next.Recipients = append(next.Recipients, member.Name)
		}
	}
	sealed.resendTick = env.ticks + env.StepDelay.GetTicks(TickInterval, resendTicks, resendSteps)<<min(sealed.resendCount, 2)
	sealed.resendCount++
	env.ready.Copies = append(env.ready.Copies, next)
}
