package leader

import (
	"slices"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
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
	// The body was last sent at sendTick, and is sent again until it is durable. A replica fetches any other missing body
	// itself when it sees the block ordered.
	sendTick, sendCount int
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

// isResendDue uses the present step delay. That at sendTick may have been the length of a partition that has just ended.
func (r *replication) isResendDue(env *environment) bool {
	return r.sendCount == 0 || env.ticks-r.sendTick >= env.StepDelay.GetTicks(TickInterval, resendTicks, resendSteps)<<min(r.sendCount-1, 2)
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
	sealed.sendTick = env.ticks
	sealed.sendCount++
	env.ready.Copies = append(env.ready.Copies, next)
}

// MeasureUnreplicated returns the size of the bodies that this leader has sealed and no majority has saved, and the oldest one's age.
func (l *Leader) MeasureUnreplicated() (byteCount int, age time.Duration) {
	for _, sealed := range l.backlog.listUnordered() {
		if sealed.isHashed() && !sealed.SealTime.IsZero() && !sealed.isDurable(l.env) {
			byteCount, age = byteCount+len(sealed.EncodedBody), max(age, l.env.Now.Sub(sealed.SealTime))
		}
	}
	return byteCount, age
}

// FindUnreplicated returns the oldest unordered block that no majority has saved, or 0.
func (l *Leader) FindUnreplicated() block.Number {
	for _, sealed := range l.backlog.listUnordered() {
		if !sealed.isDurable(l.env) {
			return sealed.Number
		}
	}
	return 0
}
