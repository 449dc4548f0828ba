package admission

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"math"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/pollard-pay/pollard/internal/platform/rpc"
)

// pollInterval is the interval at which a paused stream checks again.
const pollInterval = 50 * time.Millisecond

// ErrMemory is the error of a call whose token is at its share of the node's memory.
var ErrMemory = connect.NewError(connect.CodeResourceExhausted, "this token's open calls are at their share of the node's memory: retry later")

var errSurge = connect.NewError(connect.CodeResourceExhausted, "this token submits more than the node can take beside other tokens: retry later")

// Call is what one API call holds. It exists before its caller is known, since the request's reader and decoder
// need it.
type Call struct {
	controller *Controller
	// The next four fields are set by Admit.
	token   Token
	account *account
	class   Class
	// fixedBytes is the call's memory apart from its request and its results.
	fixedBytes int64

	// dataBytes is what the call holds of account.data until ReleaseData.
	dataBytes atomic.Int64
	// requestBytes is the size of the current request so far.
	requestBytes atomic.Int64
	// delay is the time.Duration for which the call's answer must wait.
	delay atomic.Int64
	// heldShare is the element of account.calls of which the call holds fixedBytes, or nil.
	heldShare *memoryShare
	// isInline is set while a call from AdmitInline has no goroutine.
	isInline bool
	// hasOverdraft is set while the call holds memoryBudget.isOverdrawn.
	hasOverdraft atomic.Bool
	// hasLargeRequest is set while the call counts in account.largeRequestCount.
	hasLargeRequest bool
}

// CallKey is the context key of the *Call.
type CallKey struct{}

// NewCall returns a call that holds nothing yet, and a context that carries it.
func (c *Controller) NewCall(ctx context.Context) (context.Context, *Call) {
	call := new(Call)
	c.InitCall(call)
	return context.WithValue(ctx, CallKey{}, call), call
}

// InitCall prepares a zero Call that is part of another struct.
func (c *Controller) InitCall(call *Call) { call.controller = c }

func getCall(ctx context.Context) *Call {
	call, _ := ctx.Value(CallKey{}).(*Call)
	return call
}

// Admit opens the call for token. It never blocks. End must follow, also after an error.
func (c *Call) Admit(token Token, class Class, headers iter.Seq2[string, []string]) error {
	fixedBytes := classes[class].callBytes
	for name, values := range headers {
		for _, value := range values {
			fixedBytes += int64(headerFieldBytes + len(name) + len(value))
		}
	}
	return c.admit(token, class, fixedBytes)
}

// AdmitInline is Admit for a unary call without a goroutine, whose headers have headerBytes.
func (c *Call) AdmitInline(token Token, class Class, headerBytes int) error {
	c.isInline = true
	return c.admit(token, class, inlineCallBytes+int64(headerBytes))
}

// ReserveGoroutine takes the memory that a call from AdmitInline needs to continue on a goroutine.
func (c *Call) ReserveGoroutine() error {
	if !c.heldShare.tryAdd(callBytes - inlineCallBytes) {
		c.returnRead()
		c.controller.CountLimit(CauseMemory)
		return ErrMemory
	}
	c.fixedBytes += callBytes - inlineCallBytes
	c.isInline = false
	return nil
}

func (c *Call) admit(token Token, class Class, fixedBytes int64) error {
	c.token, c.account, c.class, c.fixedBytes = token, c.controller.policy.getAccount(token.Name), class, fixedBytes
	if class.IsRead() {
		if err := c.admitReads(1); err != nil {
			return err
		}
	}
	if !c.holdShare(class) {
		c.returnRead()
		c.controller.CountLimit(CauseMemory)
		return ErrMemory
	}
	return nil
}

func (c *Call) holdShare(class Class) bool {
	if share := &c.account.calls[class]; share.tryAdd(c.fixedBytes) {
		c.heldShare = share
	}
	return c.heldShare != nil
}

// returnRead gives back the element that admit has counted, for a call that is refused after all.
func (c *Call) returnRead() {
	if c.class.IsRead() && c.token.RateLimit > 0 {
		c.controller.policy.ReturnRead(c.token, c.class)
	}
}

func (c *Call) admitReads(count int) error {
	if c.token.RateLimit == 0 {
		return nil
	}
	retryAfter := c.controller.policy.AdmitReads(time.Now(), c.token, c.class, count, false)
	if retryAfter == 0 {
		return nil
	}
	c.controller.CountLimit(CauseTokenRate)
	return connect.Errorf(connect.CodeResourceExhausted, "%s: retry in %s", c.token.DescribeRateLimit("reads"), retryAfter)
}

// End releases what the call holds, except its open operations.
func (c *Call) End() {
	if c.heldShare != nil {
		c.endLargeRequest()
		c.releaseData()
		c.heldShare.add(-c.fixedBytes)
		c.heldShare = nil
	}
}

// ChargeError ends a call that was refused or invalid, and charges it as waste. unreadBytes is the part of its request that
// the node may have received but has not read. A delayed error holds memory, so End must follow again.
func (c *Call) ChargeError(unreadBytes int64) {
	c.End()
	if c.account != nil && c.holdShare(classDelayed) {
		c.chargeWaste(WastedWork{IsWholeCall: true, FailedBytes: max(c.requestBytes.Load(), unreadBytes)})
	}
}

// ChargeWaste charges waste to the caller's token. If that wastes too much, the call's next TakeDelay is positive.
func ChargeWaste(ctx context.Context, waste WastedWork) {
	if waste != (WastedWork{}) {
		getCall(ctx).chargeWaste(waste)
	}
}

func (c *Call) chargeWaste(waste WastedWork) {
	waste.isInline = c.isInline
	if delay := c.controller.policy.ChargeWaste(time.Now(), c.token, waste); delay > 0 {
		c.controller.CountLimit(CauseWaste)
		c.delay.Store(int64(delay))
	}
}

// TakeDelay returns for how long the call's answer must wait for the waste since the previous TakeDelay. It leaves time to
// answer before the deadline of ctx. The end of ctx and a drain end the delay early.
func (c *Call) TakeDelay(ctx context.Context) time.Duration {
	if c.delay.Load() == 0 || c.controller.draining.Err() != nil {
		return 0
	}
	return rpc.ComputeTimeout(ctx, time.Duration(c.delay.Swap(0)))
}

// WaitForDelay blocks for the result of TakeDelay.
func WaitForDelay(ctx context.Context) {
	c := getCall(ctx)
	if delay := c.TakeDelay(ctx); delay > 0 {
		_ = c.sleep(ctx, delay) // An interrupted delay leaves the answer as it is.
	}
}

func (c *Call) sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-c.controller.draining.Done():
		return context.Cause(c.controller.draining)
	}
}

// ReserveRequest takes memory for the next count bytes of a request.
func (c *Call) ReserveRequest(count int) error {
	if c.requestBytes.Add(int64(count)) <= SmallRequestBytes || c.heldShare == nil {
		return nil
	}
	return c.reserve(requestByteFactor * int64(count))
}

// CheckSurge precedes each step of reading and decoding a request. If Policy.MayReadBatch says no to a large
// submission, it fails a unary call and pauses a stream.
func (c *Call) CheckSurge(ctx context.Context) error {
	if c.requestBytes.Load() < largeRequestBytes || !c.class.isSubmission() {
		return nil
	}
	for isFirst := true; !c.controller.policy.MayReadBatch(time.Now(), c.token, c.hasLargeRequest); isFirst = false {
		if isFirst {
			c.controller.CountLimit(CauseSurge)
		}
		if c.class == ClassPayment {
			return errSurge
		}
		if err := c.sleep(ctx, rpc.AddJitter(pollInterval)); err != nil {
			return err
		}
	}
	c.hasLargeRequest = true
	return nil
}

func (c *Call) endLargeRequest() {
	if c.hasLargeRequest {
		c.account.largeRequestCount.Add(-1)
		c.hasLargeRequest = false
	}
}

// ReserveElements takes memory for decoding a request, or passes on the reason why it has too many elements.
func ReserveElements(ctx context.Context, elementCount, nestedCount int, excess error) error {
	c := getCall(ctx)
	if excess != nil {
		c.controller.CountLimit(CauseElements)
		return excess
	}
	if err := c.CheckSurge(ctx); err != nil {
		return err
	}
	// callBytes covers the first element.
	elementBytes, nestedBytes := int64(max(elementCount-1, 0))*ElementBytes, int64(nestedCount)*nestedElementBytes
	if c.takeOverdraft(elementBytes, nestedBytes) {
		nestedBytes = 0
	}
	return c.reserve(elementBytes + nestedBytes)
}

// takeOverdraft reports whether a submission may hold its credits outside the budget. One call at a time may, if the budget is too small
// for it, so that a small node does not refuse a valid batch on every retry.
func (c *Call) takeOverdraft(elementBytes, nestedBytes int64) bool {
	budget := &c.controller.policy.memory
	if nestedBytes > 0 && c.class.isSubmission() && c.dataBytes.Load()+elementBytes+nestedBytes > budget.limitBytes.Load()*3/4 &&
		budget.isOverdrawn.CompareAndSwap(false, true) {
		c.hasOverdraft.Store(true)
	}
	return c.hasOverdraft.Load()
}

// Reserve takes memory until ReleaseData or the end of the call. Outside a call it does nothing.
func Reserve(ctx context.Context, bytes int64) error {
	if c := getCall(ctx); c != nil {
		return c.reserve(bytes)
	}
	return nil
}

// GetMemoryLimit returns the bytes that all open calls of the node may hold. Outside a call there is no limit.
func GetMemoryLimit(ctx context.Context) int64 {
	if c := getCall(ctx); c != nil {
		return c.controller.policy.memory.limitBytes.Load()
	}
	return math.MaxInt64
}

// Release returns memory of a successful Reserve before the call ends.
func Release(ctx context.Context, bytes int64) {
	if c := getCall(ctx); c != nil {
		c.dataBytes.Add(-bytes)
		c.account.data[c.class].add(-bytes)
	}
}

func (c *Call) reserve(bytes int64) error {
	if bytes == 0 {
		return nil
	}
	if !c.account.data[c.class].tryAdd(bytes) {
		c.controller.CountLimit(CauseMemory)
		return ErrMemory
	}
	c.dataBytes.Add(bytes)
	return nil
}

// ReleaseData releases what a stream has reserved for its previous message.
func ReleaseData(ctx context.Context) {
	c := getCall(ctx)
	c.endLargeRequest()
	c.requestBytes.Store(0)
	c.releaseData()
}

func (c *Call) releaseData() {
	if c.hasOverdraft.Load() && c.hasOverdraft.Swap(false) {
		c.controller.policy.memory.isOverdrawn.Store(false)
	}
	if c.dataBytes.Load() != 0 {
		c.account.data[c.class].add(-c.dataBytes.Swap(0))
	}
}

// AdjustMemory records memory that is already allocated, or with a negative number its release, which may follow
// the end of the call.
func AdjustMemory(ctx context.Context, bytes int) {
	c := getCall(ctx)
	c.account.data[c.class].add(int64(bytes))
}

// WaitForMemory blocks a stream until its token is at most at half of its share.
func WaitForMemory(ctx context.Context) (err error) {
	c := getCall(ctx)
	share := &c.account.data[c.class]
	if !share.canDouble() {
		c.controller.CountLimit(CauseMemory)
	}
	for err == nil && !share.canDouble() {
		err = c.sleep(ctx, rpc.AddJitter(pollInterval))
	}
	return err
}

// WaitAfterRefusal is WaitForMemory for a stream whose Reserve has failed, which may need more than half of its share.
func WaitAfterRefusal(ctx context.Context) error {
	return cmp.Or(getCall(ctx).sleep(ctx, rpc.AddJitter(pollInterval)), WaitForMemory(ctx))
}

// IsMemoryError reports whether err is a refusal of Reserve.
func IsMemoryError(err error) bool { return errors.Is(err, ErrMemory) }

// AdmitElements checks the elements in field of a batched read, and counts them against the caller's rate limit.
func AdmitElements(ctx context.Context, field string, elementCount int) error {
	c := getCall(ctx)
	if err := CheckBatchSize(field, elementCount); err != nil {
		return err
	}
	if limit := c.token.RateLimit; limit > 0 && uint64(elementCount) > limit {
		c.controller.CountLimit(CauseTokenRate)
		return connect.Errorf(connect.CodeInvalidArgument, "%s has %d elements, expected at most %d: that is the rate limit of token %q",
			field, elementCount, limit, c.token.Name)
	}
	// Admit counted the first element.
	c.countReadElements(elementCount - 1)
	err := c.admitReads(elementCount - 1)
	if err != nil {
		c.returnRead()
	}
	return err
}

// ChargeRead counts the elements of a page against the caller's rate limit. Admit counted the first.
func ChargeRead(ctx context.Context, elementCount int) {
	c := getCall(ctx)
	c.countReadElements(elementCount - 1)
	c.controller.policy.AdmitReads(time.Now(), c.token, c.class, max(elementCount-1, 0), true)
}

func (c *Call) countReadElements(count int) {
	if count > 0 && c.class.isSheddableRead() {
		c.controller.policy.CountReadElements(time.Now(), c.token, count)
	}
}

// AdmitOperations is Policy.AdmitOperations for the caller.
func AdmitOperations(ctx context.Context, count int, extendPrefix func(int) int) Decision {
	c := getCall(ctx)
	decision := c.controller.policy.AdmitOperations(time.Now(), c.token, count, extendPrefix)
	c.endLargeRequest()
	if decision.Count < count {
		c.controller.CountLimit(decision.Cause)
	}
	return decision
}

// AdjustOpenOperations is AdjustMemory for operations that the node routes.
func AdjustOpenOperations(ctx context.Context, count int) { AdjustMemory(ctx, count*operationBytes) }

// GetTokenName returns the name of the token that made the call of ctx, or "" outside a call.
func GetTokenName(ctx context.Context) string {
	if c := getCall(ctx); c != nil {
		return c.token.Name
	}
	return ""
}

// CountLimit records that a limit outside this package has applied to the call of ctx, if there is one.
func CountLimit(ctx context.Context, cause Cause) {
	if c := getCall(ctx); c != nil {
		c.controller.CountLimit(cause)
	}
}
