package forcedrecovery

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/platform/eventloop"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const (
	resendInterval = 100 * time.Millisecond
	// roundTimeout covers a new connection between regions and a slow fsync.
	roundTimeout = 5 * time.Second
)

// Round is one request to several processes.
type Round struct {
	Request *wire.ForcedRecoveryRequest
	// The round lasts for minDuration, and then until awaited, a part of recipients, have replied, or until roundTimeout.
	recipients, awaited []string
	minDuration         time.Duration
}

// Replies has the last reply of each process, by name.
type Replies map[string]*wire.ForcedRecoveryReply

// exchange is a Round in progress. Its age is a sum of intervals, so a pause of this process shortens no wait.
type exchange struct {
	Round
	replies Replies
	age     time.Duration
	finish  func()
}

// RunRound calls done on the participant's loop.
func (p *Participant) RunRound(round Round, done func(Replies)) {
	p.Loop.Post(func() {
		id, current := p.Loop.Random(), &exchange{Round: round, replies: Replies{}}
		current.Request = proto.CloneOf(round.Request)
		current.Request.Round, p.exchanges[id] = id, current
		current.finish = func() {
			delete(p.exchanges, id)
			done(current.replies)
		}
		p.sendRequests(current)
		eventloop.Repeat(p.Loop, resendInterval, func() bool {
			if p.exchanges[id] == nil {
				return false
			}
			current.age += resendInterval
			if current.isComplete() || current.age >= roundTimeout {
				current.finish()
				return false
			}
			p.sendRequests(current)
			return true
		})
	})
}

// sendRequests also asks those that have replied during minDuration, since their probes may be answered later.
func (p *Participant) sendRequests(current *exchange) {
	for _, name := range current.recipients {
		if current.replies[name] == nil || current.minDuration > 0 {
			p.Network.Send(name, current.Request)
		}
	}
}

func (e *exchange) isComplete() bool {
	return e.age >= e.minDuration && !slices.ContainsFunc(e.awaited, func(name string) bool { return e.replies[name] == nil })
}

// addReply does nothing if e, whose round has ended, is nil.
func (e *exchange) addReply(sender string, reply *wire.ForcedRecoveryReply) {
	if e == nil || !slices.Contains(e.recipients, sender) {
		return
	}
	e.replies[sender] = reply
	if e.isComplete() {
		e.finish()
	}
}
