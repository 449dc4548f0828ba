package admission

import (
	"maps"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pollard-pay/pollard/internal/platform/congestion"
)

// Wasted work is the CPU time that a token's calls take without a result. These are its estimated costs.
const (
	failedCallCost       = 100 * time.Microsecond
	failedInlineCallCost = 5 * time.Microsecond
	failedByteCost       = 4 * time.Nanosecond
	refusedOperationCost = time.Microsecond
	// resentOperationCost includes the read of the recorded outcome on the shard's leader.
	resentOperationCost = 64 * time.Microsecond

	// wasteRatio is the part of the node's cores that one token may waste beside another, and loneWasteRatio otherwise.
	// The latter covers the refusals of a load of several times the node's capacity, so that those stay quick.
	// It is also the limit for the sum of all delayed tokens.
	wasteRatio, loneWasteRatio = 1. / 8, 1. / 3
	// A token may waste wasteBurstPerCore at once, and the cost of resending what it usually submits in resendBurst.
	// That covers a failover.
	wasteBurstPerCore = 25 * time.Millisecond
	resendBurst       = 3 * time.Second
	// resendWeight is how many new operations a resent one counts as for the surgeLimiter, beyond the token's waste.
	resendWeight = 8
	// maxDelayFactor limits a delay to a multiple of the call's own waste.
	maxDelayFactor = 4000
	maxWasteDelay  = 20 * time.Second

	// largeRequestsPerCore limits the large submissions of a token that the node reads at once beside another token.
	largeRequestsPerCore = 2
	// elementsPerRead further elements of a read take as much CPU time as its call.
	elementsPerRead = 16
	// busyTime is how long the cores count as busy after goroutines have waited for them.
	busyTime = 4 * time.Second
	// activityWindow is how long a token counts as paying after its last submission.
	activityWindow = 5 * time.Second
)

// Token identifies a caller. RateLimit is in elements per second, or 0 for none.
type Token struct {
	Name      string
	RateLimit uint64
	// Creator, if not nil, is the token that has created this one, and whose rate it shares. Both then have a RateLimit.
	Creator *Token
}

// bucket is a token bucket whose rate and size its user supplies. The zero value is full.
type bucket struct {
	// deficit is the amount that is missing from a full bucket.
	deficit    float64
	refillTime time.Time
}

func (b *bucket) refill(now time.Time, perSecond float64) {
	if now.After(b.refillTime) {
		b.deficit, b.refillTime = max(b.deficit-perSecond*now.Sub(b.refillTime).Seconds(), 0), now
	}
}

// computeWait returns the time until the deficit has fallen to maxDeficit, rounded up to a millisecond.
func (b *bucket) computeWait(maxDeficit, perSecond float64) time.Duration {
	return time.Duration(math.Ceil(1000*max(b.deficit-maxDeficit, 0)/perSecond)) * time.Millisecond
}

// account is the usage of one token on one node. Policy.mutex guards its buckets.
type account struct {
	// calls and data are separate, so that the open calls of a class leave memory for their own requests.
	calls, data [classCount]memoryShare
	// bucketsByRate has an entry for each rate limit that the name has had, since the tokens of a revoked creator keep its rate.
	bucketsByRate           map[uint64]*rateBuckets
	waste                   bucket
	readLoad, operationLoad recentRate
	// timelyReadTime is that of the token's last read that was within its targets during an excess. lateCallTime is that of its
	// last call above lateCallDelay that soon followed one, and so came on another connection.
	timelyReadTime, lateCallTime time.Time
	surge                        tokenSurge
	slots                        tokenSlots
	// largeRequestCount is the number of large submissions between their first bytes and their admission.
	largeRequestCount atomic.Int64
}

// Meter reports the present waits. Its functions must be safe for concurrent use, and as cheap as an atomic load.
type Meter struct {
	// GetCoreWait returns the mean wait of a goroutine for a core, and GetProverWait the longest of a block for a prover.
	GetCoreWait, GetProverWait func() time.Duration
}

// Policy holds the usage of each token, and decides from it what a node takes. It is safe for concurrent use.
//
//   - Memory: every call, request, page and open operation holds bytes of one budget (memoryShare).
//   - Rate: a token may have a configured limit.
//   - CPU: while calls, goroutines or admitted requests wait too long, the heaviest tokens' reads and then their operations are refused (loadShedder).
//   - Surges: beside other tokens, a token gets far more than its average rate only from spare capacity (surgeLimiter).
//   - Waste: a refusal is quick, but not free. A token that wastes over wasteRatio of the node gets its refusals
//     and the receipts of its resends later, which slows a caller that repeats them in a loop.
type Policy struct {
	coreCount float64
	meter     Meter
	memory    memoryBudget
	// forwards and reads may be nil. busyEnd, in Unix nanoseconds, lies up to busyTime after the last wait above spareCoreWait.
	forwards, reads *congestion.Meter
	busyEnd         atomic.Int64
	// saturation must be active for a wait in a socket or for a core to refuse anything. It may be nil.
	saturation *saturation
	// accounts maps a token's name to its *account.
	accounts sync.Map

	// hasReadExcess is set from a delay above the reads' target until loadWindow after the last. Only then are reads counted.
	hasReadExcess atomic.Bool

	mutex                         sync.Mutex
	readShedder, operationShedder loadShedder
	surges                        surgeLimiter
	// operationShedTime is when operations were last shed.
	operationShedTime time.Time
	// lastPayer submitted last, at lastPaymentTime. otherPaymentTime is the last submission of any other token.
	lastPayer                         *account
	lastPaymentTime, otherPaymentTime time.Time
	// delayEndTimes has the end of each token's last waste delay, until activityWindow after it.
	delayEndTimes map[*account]time.Time
}

// NewPolicy returns the policy of an idle node.
func NewPolicy(memoryBytes int64, coreCount int, meter Meter) *Policy {
	cores := float64(coreCount)
	p := &Policy{
		coreCount: cores, meter: meter, surges: surgeLimiter{coreCount: cores, allowance: initialSurgePerCore * cores}, delayEndTimes: map[*account]time.Time{},
		readShedder: loadShedder{limits: readLimits, coreCount: cores}, operationShedder: loadShedder{limits: operationLimits, coreCount: cores},
	}
	p.memory.limitBytes.Store(memoryBytes)
	return p
}

func (p *Policy) getAccount(name string) *account {
	found, exists := p.accounts.Load(name)
	if !exists {
		created := &account{bucketsByRate: map[uint64]*rateBuckets{}}
		for class := range classCount {
			created.calls[class] = memoryShare{budget: &p.memory, class: class}
			created.data[class] = memoryShare{budget: &p.memory, class: class}
		}
		found, _ = p.accounts.LoadOrStore(name, created)
	}
	return found.(*account)
}

// ObserveCancellations takes the queueDelay of a connection whose caller cancels most of its calls. If that is a backlog, the calls
// that the node reads have already timed out. Operations then lose their guaranteed rate, so that refusals empty the sockets sooner.
func (p *Policy) ObserveCancellations(now time.Time, queueDelay time.Duration) {
	if queueDelay > backlogDelay && p.saturation.isActive(now) {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.operationShedder.observeBacklog(now, queueDelay)
	}
}

// ShouldShed reports whether to refuse a new call, which has waited for queueDelay, before its request is read.
func (p *Policy) ShouldShed(now time.Time, token Token, class Class, queueDelay time.Duration) bool {
	current := p.measureDelays(now, class, queueDelay)
	if current.queue > lateCallDelay {
		p.recordLateCall(now, token)
	}
	if class.isSheddableRead() {
		return p.shouldShedRead(now, token, current)
	}
	return class == ClassPayment && operationLimits.isExceeded(current) && p.shouldShedSubmission(now, token, current)
}

func (p *Policy) recordLateCall(now time.Time, token Token) {
	caller := p.getAccount(token.Name)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if now.Sub(caller.timelyReadTime) < maxExcessGap && now.After(caller.lateCallTime) {
		caller.lateCallTime = now
	}
	p.hasReadExcess.Store(true)
}

// measureDelays returns the delays for a call of class. Reads also yield to the window of operations.
func (p *Policy) measureDelays(now time.Time, class Class, queueDelay time.Duration) delays {
	current := delays{queue: queueDelay, core: p.meter.GetCoreWait()}
	// Requests are also late on slow links and disks, where refusing others would gain nothing.
	wasBusy := p.busyEnd.Load() > now.UnixNano()
	if current.core > spareCoreWait && p.busyEnd.Load() < now.Add(busyTime/2).UnixNano() {
		p.busyEnd.Store(now.Add(busyTime).UnixNano())
	}
	current.isWindowFull = wasBusy && (p.forwards.IsFull(now) || class.isSheddableRead() && p.reads.IsFull(now))
	if !p.saturation.isActive(now) {
		current.queue, current.core = 0, 0
	}
	return current
}

func (p *Policy) shouldShedRead(now time.Time, token Token, current delays) bool {
	if !readLimits.isExceeded(current) && !p.hasReadExcess.Load() {
		return false
	}
	reader := p.getAccount(token.Name)
	load := &reader.readLoad
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !readLimits.isExceeded(current) {
		reader.timelyReadTime = now
	}
	// The token's reads on its other connections take the time that the late one lacks.
	if now.Sub(reader.lateCallTime) < maxExcessGap {
		current.queue = max(current.queue, lateCallDelay)
	}
	isOverloaded := p.readShedder.observeDelays(now, current)
	// While operations are refused, reads are too, whatever their own delay.
	if now.Sub(p.operationShedTime) < loadWindow {
		isOverloaded, p.readShedder.overloadEnd = true, now.Add(recoveryTime)
	}
	shouldShed := isOverloaded && p.readShedder.isAboveShare(now, load)
	if !shouldShed {
		p.readShedder.recordWork(now, load, 1)
	}
	p.hasReadExcess.Store(isOverloaded || now.Sub(p.readShedder.excess.end) < loadWindow)
	return shouldShed
}

// CountReadElements adds the elements of an admitted read, beyond its first, to the token's load.
func (p *Policy) CountReadElements(now time.Time, token Token, count int) {
	if p.hasReadExcess.Load() {
		load := &p.getAccount(token.Name).readLoad
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.readShedder.recordWork(now, load, float64(count)/elementsPerRead)
	}
}

func (p *Policy) shouldShedSubmission(now time.Time, token Token, current delays) bool {
	payer := p.getAccount(token.Name)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.shouldShedOperations(now, payer, current)
}

func (p *Policy) shouldShedOperations(now time.Time, payer *account, current delays) bool {
	shouldShed := p.operationShedder.observeDelays(now, current) && p.operationShedder.isAboveShare(now, &payer.operationLoad) && !p.readShedder.canShedMore(now)
	if shouldShed {
		payer.surge.refusalTime, p.operationShedTime = now, now
		p.hasReadExcess.Store(true)
	}
	return shouldShed
}

// Decision admits the first Count operations of a batch. Cause and RetryAfter apply to the others.
type Decision struct {
	Count      int
	Cause      Cause
	RetryAfter time.Duration
}

// AdmitOperations decides on a batch of count operations. extendPrefix returns the length of the shortest
// prefix that has at least the given length and can be submitted without the rest.
func (p *Policy) AdmitOperations(now time.Time, token Token, count int, extendPrefix func(int) int) Decision {
	payer, decision := p.getAccount(token.Name), Decision{Count: count}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if payer != p.lastPayer {
		p.lastPayer, p.otherPaymentTime = payer, p.lastPaymentTime
	}
	p.lastPaymentTime = now
	if available := p.findAvailableOperations(now, &token); available < float64(count) {
		decision = Decision{Count: extendPrefix(int(max(available, 0))), Cause: CauseTokenRate}
	}
	if p.isSurging(now, payer) {
		return Decision{Cause: CauseSurge, RetryAfter: retryAfterOverload}
	}
	if decision.Count > 0 && p.shouldShedOperations(now, payer, p.measureDelays(now, ClassPayment, 0)) {
		return Decision{Cause: CauseCPU, RetryAfter: retryAfterOverload}
	}
	p.operationShedder.recordWork(now, &payer.operationLoad, float64(decision.Count))
	p.surges.recordOperations(now, &payer.surge, decision.Count, p.hasOtherPayer(now, payer))
	decision.RetryAfter = p.takeOperations(&token, decision.Count, count-decision.Count)
	return decision
}

func (p *Policy) hasOtherPayer(now time.Time, payer *account) bool {
	if payer == p.lastPayer {
		return now.Sub(p.otherPaymentTime) < activityWindow
	}
	return now.Sub(p.lastPaymentTime) < activityWindow
}

func (p *Policy) isSurging(now time.Time, payer *account) bool {
	if !p.hasOtherPayer(now, payer) {
		payer.surge.operations = bucket{refillTime: now}
		return false
	}
	p.surges.adjustAllowance(now, p.meter)
	return p.surges.isExceeded(now, &payer.surge)
}

// MayReadBatch reports whether the node should go on reading a large submission of the token. isStarted says that it
// has counted that request in account.largeRequestCount. Beside another token, a batch that would be refused stays
// unread, and so do those beyond the few that the node can decode at once.
func (p *Policy) MayReadBatch(now time.Time, token Token, isStarted bool) bool {
	payer := p.getAccount(token.Name)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isSurging(now, payer) {
		return false
	}
	if !isStarted {
		if p.hasOtherPayer(now, payer) && float64(payer.largeRequestCount.Load()) >= largeRequestsPerCore*p.coreCount {
			return false
		}
		payer.largeRequestCount.Add(1)
	}
	return true
}

// HasPayments reports whether any token is paying through this node.
func (p *Policy) HasPayments(now time.Time) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return now.Sub(p.lastPaymentTime) < activityWindow
}

// WastedWork is the work of one call or batch that had no result.
type WastedWork struct {
	// IsWholeCall is set if a unary call had no other result.
	IsWholeCall bool
	// isInline is set for a call without a goroutine.
	isInline     bool
	FailedBytes  int64
	RefusedCount int
	// ResentCount is the number of operations that were already ordered when they arrived.
	ResentCount int
}

// Add adds the counts of other.
func (w *WastedWork) Add(other WastedWork) {
	w.RefusedCount += other.RefusedCount
	w.ResentCount += other.ResentCount
}

// ChargeWaste records waste, and returns for how long its caller should be delayed.
func (p *Policy) ChargeWaste(now time.Time, token Token, waste WastedWork) time.Duration {
	payer := p.getAccount(token.Name)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	cost := time.Duration(waste.FailedBytes)*failedByteCost + time.Duration(waste.RefusedCount)*refusedOperationCost
	// A token that is alone on the node may replay old operations at any rate.
	if waste.ResentCount > 0 && !p.hasOtherPayer(now, payer) {
		waste.ResentCount, waste.IsWholeCall = 0, false
	}
	cost += time.Duration(waste.ResentCount) * resentOperationCost
	if waste.IsWholeCall && waste.isInline {
		cost += failedInlineCallCost
	} else if waste.IsWholeCall {
		cost += failedCallCost
	}
	maps.DeleteFunc(p.delayEndTimes, func(_ *account, end time.Time) bool { return now.Sub(end) > activityWindow })
	if p.computeWasteDelay(now, payer) < maxWasteDelay {
		payer.waste.deficit += cost.Seconds()
	}
	// Resends must not raise the average rate, and with it the next burst.
	payer.surge.averageRate = max(payer.surge.averageRate-float64(waste.ResentCount)/averageRateWindow.Seconds(), 0)
	delay := min(p.computeWasteDelay(now, payer), maxDelayFactor*cost, maxWasteDelay)
	if delay > 0 {
		payer.surge.refusalTime, p.delayEndTimes[payer] = now, now.Add(delay)
		p.surges.refill(now, &payer.surge)
		payer.surge.operations.deficit += float64((resendWeight - 1) * waste.ResentCount)
	}
	return delay
}

// computeWasteDelay returns the time until the token's waste is within its burst.
func (p *Policy) computeWasteDelay(now time.Time, payer *account) time.Duration {
	rate := loneWasteRatio * p.coreCount / float64(max(len(p.delayEndTimes), 1))
	if p.hasOtherPayer(now, payer) {
		rate = min(rate, wasteRatio*p.coreCount)
	}
	payer.waste.refill(now, rate)
	return payer.waste.computeWait(wasteBurstPerCore.Seconds()*p.coreCount+payer.surge.averageRate*resendBurst.Seconds()*resentOperationCost.Seconds(), rate)
}
