package callserver

import (
	"net/http"
	"runtime"
	"runtime/debug"
	"sync"
	"time"
)

const (
	// maxSweepInterval is the precision of the transport's timeouts.
	maxSweepInterval    = 500 * time.Millisecond
	maxRetainedListSize = 16 << 10
	// readBytes is the most that one connection reads in one batch.
	readBytes = 64 << 10
	// maxBatchBytes is the input after which a batch ends, so that responses do not wait for all sockets of an overloaded loop.
	maxBatchBytes = 64 << 10
)

var processStartTime = time.Now()

// Handler decides about the calls of one loop. Its methods run on that loop, and must not block.
type Handler interface {
	// StartCall gets a call whose headers are complete. It must call one of Respond, Shed, ReadBody and ServeHTTP.
	StartCall(*Call)
	// FinishBatch follows each batch of ready sockets and posted tasks, and precedes the batch's writes.
	FinishBatch()
}

// Loop is a goroutine that owns some connections and their calls.
type Loop struct {
	options *Options
	handler Handler
	poller  *poller

	mutex sync.Mutex
	// inbox is the work that any goroutine adds. mutex guards it and the two fields below.
	inbox inbox
	// needsWakeup is set while the loop waits in a way that new work should end.
	needsWakeup bool
	hasStopped  bool

	// The remaining fields belong to the loop's goroutine.
	spareInbox inbox
	// connections is indexed by file descriptor.
	connections     []*connection
	connectionCount int
	heldBytes       [heldKindCount]int
	isDraining      bool
	// deferred are the connections that have input to process without an event of the poller, and dirty are those to flush.
	deferred, dirty, spareConnections []*connection
	releases                          []release
	deadlines                         deadlineQueue
	now, nextSweepTime                time.Time
	pacer                             pacer
	batchBytes                        int
	// shedding are the connections with a shedStream, and shedStreamCount is the number of those.
	shedding        []*connection
	shedStreamCount int
	// refusalSchedule spaces all refusals, and urgentSchedule those that overtake others.
	refusalSchedule, urgentSchedule refusalSchedule
	shedCache                       shedCache
	// hasUnreadInput is set if the last poll has left input in the kernel.
	hasUnreadInput bool
	date           cachedDate
	// rawBuffer holds one read from a socket, and plainBuffer its decrypted form.
	rawBuffer, plainBuffer []byte
	queueMeter             queueMeter
	requestBuffers         requestBuffers
	headerBuffer           [1 << 10]byte
	fieldEncoder           *fieldEncoder
	http1Parser            http1Parser
}

type inbox struct {
	tasks []func()
	// answered are the calls whose Respond has returned or is about to.
	answered []*Call
}

func (i *inbox) isEmpty() bool { return len(i.tasks)+len(i.answered) == 0 }

// release is the last step of a receiver, of a call, or of both. It waits for the end of the batch, when no function uses them.
type release struct {
	receiver Receiver
	cause    error
	call     *Call
}

func newLoop(options *Options) (*Loop, error) {
	poller, err := newPoller()
	if err != nil {
		return nil, err
	}
	l := &Loop{options: options, poller: poller, now: time.Now(), rawBuffer: make([]byte, readBytes), plainBuffer: make([]byte, 0, 2*readBytes)}
	l.fieldEncoder, l.deadlines.buckets = newFieldEncoder(), map[int64]*deadlineBucket{}
	l.handler = options.NewHandler(l)
	return l, nil
}

// Now returns the time at which the loop last polled its sockets. Only the loop's goroutine may call it.
func (l *Loop) Now() time.Time { return l.now }

// Post runs task on the loop, unless the server has stopped. Any goroutine may call it.
func (l *Loop) Post(task func()) { l.postTask(task) }

// postTask reports whether task will run.
func (l *Loop) postTask(task func()) bool {
	l.mutex.Lock()
	defer l.unlockAndWake()
	if !l.hasStopped {
		l.inbox.tasks = append(l.inbox.tasks, task)
	}
	return !l.hasStopped
}

func (l *Loop) postAnswer(call *Call) {
	l.mutex.Lock()
	l.inbox.answered = append(l.inbox.answered, call)
	l.unlockAndWake()
}

func (l *Loop) unlockAndWake() {
	needsWakeup := l.needsWakeup
	l.needsWakeup = false
	l.mutex.Unlock()
	if needsWakeup {
		l.poller.wake()
	}
}

func (l *Loop) run() {
	defer l.poller.close()
	for !l.stopIfDrained() {
		events := l.waitForEvents()
		l.now = time.Now()
		l.queueMeter.startPass(l.now, len(events))
		l.handleEvents(events)
		l.queueMeter.finishPass(l.now, time.Now())
	}
}

func (l *Loop) stopIfDrained() bool {
	if !l.isDraining || l.connectionCount+len(l.releases) > 0 {
		return false
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.hasStopped = l.inbox.isEmpty()
	return l.hasStopped
}

func (l *Loop) waitForEvents() []event {
	if len(l.deferred)+len(l.dirty)+len(l.releases) > 0 || l.hasUnreadInput {
		return l.poller.poll()
	}
	if interval := l.pacer.interval; interval > 0 {
		// All loops use the same instants, so that one wakeup of the runtime serves them.
		return l.poller.pollAfter(time.Until(l.now.Add(interval - l.now.Sub(processStartTime)%interval)))
	}
	l.mutex.Lock()
	isIdle := l.inbox.isEmpty()
	l.needsWakeup = isIdle
	l.mutex.Unlock()
	if !isIdle {
		return l.poller.poll()
	}
	if len(l.shedding) > 0 {
		return l.poller.wait(l.now.Add(refusalInterval))
	}
	return l.poller.wait(l.deadlines.limitTime(l.nextSweepTime))
}

// handleEvents runs one batch, or several if the sockets have much input.
func (l *Loop) handleEvents(events []event) {
	l.hasUnreadInput = len(events) >= maxEvents
	l.pacer.advanceWindow(l.now)
	// A batch can close a socket and give its descriptor to another connection.
	for index := range events {
		events[index].connection = l.connections[events[index].descriptor]
	}
	l.visitConnections(&l.deferred, (*connection).resumeInput)
	for _, event := range events {
		if l.batchBytes >= maxBatchBytes {
			l.finishBatch()
		}
		if event.connection.state != stateClosed {
			event.connection.handleEvent(event)
		}
	}
	clear(events)
	l.finishBatch()
	if !l.now.Before(l.nextSweepTime) {
		l.sweepConnections()
	}
}

func (l *Loop) finishBatch() {
	// The work that a full batch has started runs before more input, so that an overload queues in the sockets, where it is measured.
	if l.batchBytes >= maxBatchBytes {
		runtime.Gosched()
	}
	l.batchBytes = 0
	l.processInbox()
	l.deadlines.expireCalls(l.now)
	l.runCallback(nil, l.handler.FinishBatch)
	l.processAnswers()
	l.visitConnections(&l.dirty, (*connection).flush)
	if len(l.shedding) > 0 {
		l.visitConnections(&l.shedding, (*connection).sendRefusals)
		l.visitConnections(&l.dirty, (*connection).flush)
	}
	l.processReleases()
}

// visitConnections empties list. visit may add to it again.
func (l *Loop) visitConnections(list *[]*connection, visit func(*connection)) {
	batch := *list
	*list = l.spareConnections
	for _, c := range batch {
		visit(c)
	}
	l.spareConnections = emptyList(batch)
}

func (l *Loop) processInbox() {
	l.mutex.Lock()
	tasks := l.inbox.tasks
	l.inbox.tasks, l.needsWakeup = l.spareInbox.tasks, false
	l.mutex.Unlock()
	for _, task := range tasks {
		l.runCallback(nil, task)
	}
	l.spareInbox.tasks = emptyList(tasks)
}

func (l *Loop) processAnswers() {
	l.mutex.Lock()
	answered := l.inbox.answered
	l.inbox.answered = l.spareInbox.answered
	l.mutex.Unlock()
	for _, call := range answered {
		call.sendAnswer()
	}
	l.spareInbox.answered = emptyList(answered)
}

func (l *Loop) processReleases() {
	for index := 0; index < len(l.releases); index++ {
		r := l.releases[index]
		if r.receiver != nil {
			l.runCallback(nil, func() { r.receiver.ReleaseCall(r.cause) })
		}
		if r.call != nil {
			r.call.recycle()
		}
	}
	l.releases = emptyList(l.releases)
}

// emptyList keeps the storage of list, unless a burst has made that large.
func emptyList[T any](list []T) []T {
	if cap(list) > maxRetainedListSize {
		return nil
	}
	clear(list)
	return list[:0]
}

// runCallback runs code of the server's user. A panic closes c, if that is not nil.
func (l *Loop) runCallback(c *connection, callback func()) {
	defer func() {
		if cause := recover(); cause != nil {
			l.logPanic(cause)
			if c != nil {
				l.Post(c.close)
			}
		}
	}()
	callback()
}

func (l *Loop) logPanic(cause any) {
	l.options.Logger.Error("call panicked", "cause", cause, "stack", string(debug.Stack()))
}

func (l *Loop) sweepConnections() {
	o := l.options
	l.nextSweepTime = l.now.Add(min(maxSweepInterval, min(o.HeaderTimeout, o.BodyTimeout, o.SendTimeout, o.PingTimeout, o.IdleTimeout)/4))
	l.forEachConnection((*connection).checkTimeouts)
}

func (l *Loop) forEachConnection(visit func(*connection)) {
	for _, c := range l.connections {
		if c != nil {
			visit(c)
		}
	}
}

// drain makes the loop stop once its connections have finished their calls.
func (l *Loop) drain() {
	l.isDraining = true
	l.forEachConnection((*connection).drain)
}

func (l *Loop) closeConnections() {
	l.isDraining = true
	l.forEachConnection((*connection).close)
}

// cachedDate formats the Date header once a second.
type cachedDate struct {
	second int64
	text   string
}

func (d *cachedDate) format(now time.Time) string {
	if now.Unix() != d.second {
		d.second, d.text = now.Unix(), now.UTC().Format(http.TimeFormat)
	}
	return d.text
}
