package recovery

import (
	"log/slog"
	"time"

	"github.com/pollard-pay/pollard/internal/platform/eventloop"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const (
	requestInterval = 50 * time.Millisecond
	// nodeSourceDelay is how long the peers alone are asked. A recovery through the nodes forces an election, and
	// processes that start together need a moment to connect.
	nodeSourceDelay = 500 * time.Millisecond
	// nodeReportTimeout is how long a restarted group waits for the nodes, whose positions reveal that all its disks are old.
	nodeReportTimeout = 2 * time.Second
	// repeatDelay without a leader makes an orderer whose log lacks the required position seek a lower one. That
	// position may be an uncommitted entry that no reachable orderer has.
	repeatDelay = time.Second
)

// Raft is the orderer's raft node. Each method first accounts for all messages that raft has received.
type Raft interface {
	// Describe returns a reply with the term, the last log position and what is known of a leader.
	Describe() *wire.RecoveryReply
	// RaiseTerm makes the orderer a follower in term, if that is a later one.
	RaiseTerm(term uint64)
	// RunWhenDurable runs callback once the current term and log are durable.
	RunWhenDurable(callback func())
}

// Options configures a Recovery.
type Options struct {
	Loop    eventloop.Loop
	Network wire.Network
	Logger  *slog.Logger
	Raft    Raft
	// Incarnation identifies this start of the orderer, and Peers names the other orderers.
	Incarnation uint64
	Peers       []string
	// Index is that of this orderer in the configuration.
	Index int
	// GetConfig returns the configuration in the orderer's state, and OnConfig receives a newer one.
	GetConfig func() *wire.Config
	OnConfig  func(*wire.Config)
	// GetSendTime, if set, returns the send_time of a request.
	GetSendTime func() uint64
	// GetIncarnationNumbers returns the incarnation_numbers of a request or a reply.
	GetIncarnationNumbers func() wire.IncarnationNumbers
}

// Recovery finds the required position of one incarnation of an orderer: a log position at or after every entry that
// an earlier incarnation helped to commit and that a node can expose. An old disk looks healthy, so every incarnation
// ignores all raft messages until it is recovered. It then votes only in later terms and only for logs that reach
// that position. Recovery also answers the requests of other orderers. Its methods run on its loop.
type Recovery struct {
	options     Options
	isRecovered bool
	// found is the last search's position. exposed is the newest position that any node has reported, which adds
	// protection beyond the fault model.
	found, exposed *wire.LogPosition
	// abstainedTerm is at or above every term in which a vote of an earlier incarnation can still count.
	abstainedTerm uint64
	announcement  announcement

	search *search
	// searchAge counts from the start of the last search, and leaderlessTime from its end or the last leader.
	searchAge, leaderlessTime time.Duration
	// pendingReplies limits the replies that wait for the disk to one for each peer.
	pendingReplies map[string]bool
}

// New returns a recovery that begins with the first Tick.
func New(options Options) *Recovery {
	r := &Recovery{options: options, pendingReplies: map[string]bool{}}
	r.startSearch()
	return r
}

// IsRecovered reports whether the orderer may take part in raft.
func (r *Recovery) IsRecovered() bool { return r.isRecovered }

// GetRequiredPosition returns the position that a log must reach to get this orderer's vote.
func (r *Recovery) GetRequiredPosition() *wire.LogPosition {
	return wire.MaxPosition(r.found, r.exposed)
}

// GetExposedPosition returns the newest position that a node has reported, or nil.
func (r *Recovery) GetExposedPosition() *wire.LogPosition { return r.exposed }

// GetAbstainedTerm returns the last term in which the orderer must not vote.
func (r *Recovery) GetAbstainedTerm() uint64 { return r.abstainedTerm }

// DescribeWait says which replies are missing. It requires that the orderer is not recovered.
func (r *Recovery) DescribeWait() string { return r.search.describeWait() }

func (r *Recovery) startSearch() {
	r.search, r.searchAge = newSearch(r.options.Peers, r.options.Loop.Random()>>1, r.isRecovered), 0
	r.search.adoptNodes(r.options.GetConfig())
}

// RestartSearch follows a change of this incarnation's number, which the earlier requests lacked.
func (r *Recovery) RestartSearch() {
	r.announcement = announcement{}
	r.startSearch()
}

// Tick accounts for one tick of the orderer's timer. interval must divide requestInterval.
func (r *Recovery) Tick(interval time.Duration) {
	own := r.options.Raft.Describe()
	r.leaderlessTime += interval
	if own.GetHasLeader() {
		r.leaderlessTime = 0
	}
	isNeeded := !r.isRecovered || r.leaderlessTime >= repeatDelay && own.GetPosition().IsBefore(r.found) && r.exposed.IsBefore(r.found)
	switch {
	case !isNeeded:
		r.search = nil
	case r.search != nil:
		r.search.adoptNodes(r.options.GetConfig()) // The replay of the log may have added some.
		r.search.mayUseNodes = r.searchAge >= nodeSourceDelay
		// A log that ends at index 1 is that of a first start.
		r.search.mustHearNodes = r.searchAge < nodeReportTimeout && own.GetPosition().GetIndex() != 1
		if !r.advanceSearch(true) && r.searchAge%requestInterval == 0 {
			r.sendRequests()
		}
	case r.searchAge >= 2*repeatDelay:
		r.startSearch()
	}
	r.searchAge += interval
	r.maybeAnnounceNumber(interval)
}

func (r *Recovery) sendRequests() {
	r.search.visitRequests(func(recipient string, request *wire.RecoveryRequest) {
		request.Incarnation = r.options.Incarnation
		if r.search.maySendNumbers(recipient) {
			request.IncarnationNumbers = r.options.GetIncarnationNumbers()
		}
		if r.options.GetSendTime != nil {
			request.SendTime = r.options.GetSendTime()
		}
		r.options.Network.Send(recipient, request)
	})
}

// advanceSearch reports whether the search has ended or begun another round.
func (r *Recovery) advanceSearch(mayRepeatRound bool) bool {
	result, isNewRound := r.search.evaluateRound(r.buildReply(), mayRepeatRound)
	if isNewRound {
		r.sendRequests()
	}
	if result == nil {
		return isNewRound
	}
	r.finishSearch(result)
	return true
}

// AdoptPosition ends the search with the entry of a forced recovery, which must have fenced this incarnation.
func (r *Recovery) AdoptPosition(position *wire.LogPosition) {
	result := &searchResult{source: "a forced recovery", position: position, term: position.GetTerm()}
	if r.isRecovered {
		result.position = wire.MaxPosition(position, r.found)
	}
	r.finishSearch(result)
}

func (r *Recovery) finishSearch(result *searchResult) {
	r.search, r.isRecovered, r.found, r.abstainedTerm, r.leaderlessTime = nil, true, result.position, max(r.abstainedTerm, result.term), 0
	r.options.Raft.RaiseTerm(result.term)
	r.options.Logger.Info("found the required log position", "source", result.source, "term", result.term,
		"position_term", r.found.GetTerm(), "position_index", r.found.GetIndex())
}

func (r *Recovery) buildReply() *wire.RecoveryReply {
	reply := r.options.Raft.Describe()
	reply.SenderIncarnation, reply.RequiredPosition, reply.IsConfirmed = r.options.Incarnation, r.GetRequiredPosition(), r.isRecovered
	reply.IncarnationNumbers = r.options.GetIncarnationNumbers()
	return reply
}

// HandleRequest answers another orderer. The caller must first have noted the request's incarnation.
func (r *Recovery) HandleRequest(sender string, request *wire.RecoveryRequest) {
	if r.pendingReplies[sender] {
		return
	}
	// An orderer that cannot reach a working leader must not depose it.
	if !r.options.Raft.Describe().GetHasLeader() {
		r.options.Raft.RaiseTerm(request.GetFenceTerm())
	}
	reply := r.buildReply()
	reply.Incarnation, reply.Round = request.GetIncarnation(), request.GetRound()
	if config := r.options.GetConfig(); config.GetVersion() > request.GetConfigVersion() {
		reply.Config = config
	}
	r.pendingReplies[sender] = true
	r.options.Raft.RunWhenDurable(func() {
		r.pendingReplies[sender] = false
		r.options.Network.Send(sender, reply)
	})
}

// HandleReply takes the reply of an orderer or a node.
func (r *Recovery) HandleReply(from wire.Peer, reply *wire.RecoveryReply) {
	if from.Role == wire.RoleNode {
		// The node accepts nothing from an earlier term, so the next leader needs a later one.
		r.exposed = wire.MaxPosition(r.exposed, reply.GetPosition())
		r.options.Raft.RaiseTerm(reply.GetTerm())
		r.observeNodeNumbers(reply)
		if r.search != nil {
			r.search.heardNodes[from.Name] = true
		}
	}
	if r.search == nil || reply.GetIncarnation() != r.options.Incarnation {
		return
	}
	if config := reply.GetConfig(); config != nil && r.search.adoptNodes(config) {
		r.search.configPosition = reply.GetPosition()
		r.options.OnConfig(config)
	}
	if r.search.addReply(from.Name, reply) {
		r.advanceSearch(false)
	}
}
