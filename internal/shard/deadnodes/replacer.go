// Package deadnodes marks the nodes that stay silent as dead, and moves the replicas of dead and lost nodes to the others.
//
// No role is elected. The first node of the configuration that reaches the chain polls the others, and its polls keep those
// passive. Every step is a compare-and-swap of the configuration, so it is safe for several nodes to act at once, and time
// decides only when a move starts. See journal/dead-nodes.md.
package deadnodes

import (
	"log/slog"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/cluster/placement"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/ordering/client"
	"github.com/pollard-pay/pollard/internal/platform/eventloop"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const (
	pollInterval = time.Second
	// A node with n nodes before it starts to poll after takeoverTicks + n intervals without a poll from one of those.
	takeoverTicks = 2
	// MinTimeout spans several polls and a restart of a process.
	MinTimeout = 5 * time.Second
)

// Chain is the part of *client.Client that a Replacer uses.
type Chain interface {
	View() *chain.View
	Health() client.Health
	ReadIndex(done func(block.Height, error))
	Propose(command *wire.Command, done func(error))
}

// Options configure a Replacer. The callbacks of Chain and GetReplicaReports may run on any loop.
type Options struct {
	Name    string
	Loop    eventloop.Loop
	Network wire.Network
	Chain   Chain
	Logger  *slog.Logger
	// DescribeNode returns this node's answer to a poll. It must not block.
	DescribeNode      func() *wire.PresenceReply
	GetReplicaReports func(timeout time.Duration, done func([]*wire.ReplicaReport))
}

// Replacer is one node's part of the mechanism. HandleMessage is safe for concurrent use.
type Replacer struct {
	Options
	// passiveTicks counts from the last poll of an earlier node.
	passiveTicks int
	// replies has the answers since the last poll. It is nil while this node is passive.
	replies map[string]*wire.PresenceReply
	// silences has the time for which no node has heard each one, as a sum of intervals, so a pause of this node adds nothing.
	// It is nil until a poll has ended. excluded has the nodes that were silent or lacked disk space in that poll.
	silences map[string]time.Duration
	excluded []string
	// isStepping is set from the start of a step until its proposal has a result.
	isStepping bool
}

// New returns a running replacer.
func New(options Options) *Replacer {
	r := &Replacer{Options: options}
	eventloop.Repeat(options.Loop, pollInterval, r.tick)
	return r
}

// HandleMessage reports whether message, from a node, is one of the replacer's.
func (r *Replacer) HandleMessage(from string, message proto.Message) bool {
	switch message := message.(type) {
	case *wire.PresencePoll:
		r.Loop.Post(func() {
			if view := r.Chain.View(); view != nil && findRank(view.Config, from) < findRank(view.Config, r.Name) {
				r.passiveTicks = 0
			}
			r.Network.Send(from, r.DescribeNode())
		})
	case *wire.PresenceReply:
		r.Loop.Post(func() {
			if r.replies != nil {
				r.replies[from] = message
			}
		})
	default:
		return false
	}
	return true
}

// findRank returns chain.MaxNodes for a node that is not expected.
func findRank(config *wire.Config, name string) int {
	if rank := slices.IndexFunc(chain.ListExpectedNodes(config), func(node *wire.NodeConfig) bool { return node.GetName() == name }); rank >= 0 {
		return rank
	}
	return chain.MaxNodes
}

func (r *Replacer) isActive(view *chain.View) bool {
	if view == nil || !r.Chain.Health().Healthy || chain.GetActiveVersion(view.Config) < version.V5 || chain.IsSealed(view.Config) {
		return false
	}
	rank := findRank(view.Config, r.Name)
	return rank == 0 || rank < chain.MaxNodes && r.passiveTicks > takeoverTicks+rank
}

func (r *Replacer) tick() bool {
	view := r.Chain.View()
	r.passiveTicks++
	if !r.isActive(view) {
		// An election of the orderers must not restart every timeout.
		r.replies = nil
		if r.passiveTicks <= takeoverTicks {
			r.silences = nil
		}
		return true
	}
	if r.replies != nil {
		r.endPoll(view.Config)
		r.maybeStartStep()
	}
	r.replies = map[string]*wire.PresenceReply{r.Name: r.DescribeNode()}
	for _, node := range chain.ListExpectedNodes(view.Config) {
		if node.GetName() != r.Name {
			r.Network.Send(node.GetName(), new(wire.PresencePoll))
		}
	}
	return true
}

// endPoll counts a node as heard if any other one hears it, so that one broken link moves nothing.
func (r *Replacer) endPoll(config *wire.Config) {
	isHeard, silences := map[string]bool{}, map[string]time.Duration{}
	for name, reply := range r.replies {
		isHeard[name] = true
		for _, other := range reply.GetHeardNodes() {
			isHeard[other] = true
		}
	}
	r.excluded = nil
	for _, node := range chain.ListExpectedNodes(config) {
		name := node.GetName()
		silences[name] = 0
		if !isHeard[name] {
			silences[name] = r.silences[name] + pollInterval
		}
		if reply := r.replies[name]; reply == nil || reply.GetIsDiskLow() {
			r.excluded = append(r.excluded, name)
		}
	}
	r.silences = silences
}

// mayAct is false while over a third of the nodes are silent. That is more likely a partition or the outage of a region, which
// will end, and the remaining nodes could not take the load of the copies.
func (r *Replacer) mayAct() bool {
	silentCount := 0
	for _, silence := range r.silences {
		if silence > 0 {
			silentCount++
		}
	}
	return r.replies != nil && r.silences != nil && 3*silentCount <= len(r.silences)
}

// maybeStartStep surveys the replicas, if an automatic move is in progress, and then proposes the next step.
func (r *Replacer) maybeStartStep() {
	if r.isStepping || !r.mayAct() {
		return
	}
	r.isStepping = true
	config := r.Chain.View().Config
	if !slices.ContainsFunc(config.GetPlacements(), placement.IsAutomatic) && !slices.ContainsFunc(config.GetPlacements(), placement.HasHistoryHolders) {
		r.proposeStep(nil)
		return
	}
	r.GetReplicaReports(placement.ReportTimeout, func(leaderReports []*wire.ReplicaReport) {
		r.Chain.ReadIndex(func(_ block.Height, err error) {
			r.Loop.Post(func() {
				r.isStepping = err == nil
				if err == nil {
					r.pollReplicas(placement.NewSurvey(config, leaderReports, r.Chain.View()))
				}
			})
		})
	})
}

func (r *Replacer) pollReplicas(survey *placement.Survey) {
	r.GetReplicaReports(placement.ReportTimeout, func(reports []*wire.ReplicaReport) {
		r.Loop.Post(func() {
			if survey.AddPoll(reports) {
				r.proposeStep(survey)
			} else {
				r.Loop.AfterFunc(placement.PollInterval, func() { r.pollReplicas(survey) })
			}
		})
	})
}

func (r *Replacer) proposeStep(survey *placement.Survey) {
	current := r.Chain.View().Config
	next := proto.CloneOf(current)
	if r.mayAct() {
		r.updatePresences(next)
		placement.StepAutomaticMoves(next, survey, r.excluded)
	}
	if proto.Equal(next, current) {
		r.isStepping = false
		return
	}
	change := &wire.ConfigChange{PreviousVersion: current.GetVersion(), Config: next}
	r.Chain.Propose(&wire.Command{Command: &wire.Command_ConfigChange{ConfigChange: change}}, func(err error) {
		r.Loop.Post(func() {
			r.isStepping = false
			if err != nil {
				r.Logger.Debug("a step of the replacement of dead nodes was not committed", "error", err)
				return
			}
			r.logPresenceChanges(current, next)
			r.maybeStartStep()
		})
	})
}

func (r *Replacer) updatePresences(config *wire.Config) {
	timeout := chain.GetDeadNodeTimeout(config)
	for _, node := range chain.ListExpectedNodes(config) {
		switch silence, isPolled := r.silences[node.GetName()]; {
		case timeout == 0 || isPolled && silence == 0:
			node.Presence = wire.Presence_PRESENCE_PRESENT
		case silence >= timeout:
			node.Presence = wire.Presence_PRESENCE_DEAD
		}
	}
}

func (r *Replacer) logPresenceChanges(before, after *wire.Config) {
	for index, node := range after.GetNodes() {
		switch {
		case node.GetPresence() == before.GetNodes()[index].GetPresence():
		case node.GetPresence() == wire.Presence_PRESENCE_DEAD:
			r.Logger.Warn("a node has stayed silent, so its replicas move to the other nodes", "node", node.GetName(), "timeout", chain.GetDeadNodeTimeout(after))
		default:
			r.Logger.Info("a node no longer counts as dead", "node", node.GetName())
		}
	}
}
