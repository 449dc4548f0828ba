package recovery

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// searchFixture answers a search's requests from a table of reachable processes.
type searchFixture struct {
	search    *search
	processes map[string]*wire.RecoveryReply
}

func buildReply(index uint64) *wire.RecoveryReply {
	return &wire.RecoveryReply{Term: 5, Position: &wire.LogPosition{Term: 5, Index: index}, IsConfirmed: true}
}

func newSearchFixture(reachable ...string) *searchFixture {
	f := &searchFixture{search: newSearch([]string{"a", "b", "c", "d"}, 1, false), processes: map[string]*wire.RecoveryReply{}}
	f.search.adoptNodes(&wire.Config{Nodes: []*wire.NodeConfig{{Name: "m"}, {Name: "n"}}})
	f.search.mayUseNodes = true
	for _, name := range reachable {
		f.processes[name] = buildReply(10)
	}
	return f
}

// exchangeMessages delivers the requests count times, and returns the result as soon as there is one.
func (f *searchFixture) exchangeMessages(count int) (result *searchResult) {
	for ; count > 0 && result == nil; count-- {
		f.search.visitRequests(func(name string, request *wire.RecoveryRequest) {
			if state := f.processes[name]; state != nil {
				state.IsLeader = state.GetIsLeader() && state.GetTerm() >= request.GetFenceTerm()
				state.Round, state.Term = request.GetRound(), max(state.GetTerm(), request.GetFenceTerm())
				state.ReservedTerm = max(state.GetReservedTerm(), request.GetReservedTerm())
				f.search.addReply(name, proto.CloneOf(state))
			}
		})
		result, _ = f.search.evaluateRound(buildReply(1), true)
	}
	return result
}

func requirePosition(t *testing.T, result *searchResult, index, term uint64) {
	t.Helper()
	if result == nil || result.position.GetIndex() != index || result.term != term {
		t.Fatalf("result is %+v, expected index %d and term %d", result, index, term)
	}
}

func requireNoPosition(t *testing.T, result *searchResult) {
	t.Helper()
	if result != nil {
		t.Fatalf("result is %+v, expected none", result)
	}
}

func TestQuorumWithLeaderNeedsNoFence(t *testing.T) {
	f := newSearchFixture("a", "b", "c")
	f.processes["a"].IsLeader, f.processes["a"].Position.Index = true, 12
	requirePosition(t, f.exchangeMessages(10), 12, 5)
}

func TestQuorumWithoutCurrentLeaderIsFenced(t *testing.T) {
	f := newSearchFixture("a", "b", "c")
	f.processes["a"].IsLeader, f.processes["b"].Term, f.processes["c"].RequiredPosition = true, 6, &wire.LogPosition{Term: 5, Index: 14}
	requirePosition(t, f.exchangeMessages(10), 14, 7)
}

func TestRecoveringPeersCountOnlyIfAllReply(t *testing.T) {
	f := newSearchFixture("a", "b", "c")
	f.processes["a"].IsConfirmed = false
	requireNoPosition(t, f.exchangeMessages(10))
	f.processes["d"] = buildReply(11)
	f.processes["d"].IsConfirmed = false
	requirePosition(t, f.exchangeMessages(10), 11, 5)
}

func TestReplyCountsOnlyFromTheSameIncarnationTwice(t *testing.T) {
	f := newSearchFixture("a", "b", "c")
	for range 10 {
		f.processes["a"].SenderIncarnation++
		requireNoPosition(t, f.exchangeMessages(1))
	}
	requirePosition(t, f.exchangeMessages(10), 10, 6)
}

func TestNodesAreFencedInAnUnusedTermRange(t *testing.T) {
	f := newSearchFixture("a", "b", "m")
	requireNoPosition(t, f.exchangeMessages(10))
	f.processes["n"] = buildReply(13)
	f.processes["n"].ReservedTerm = termsPerRange
	requirePosition(t, f.exchangeMessages(10), 13, 2*termsPerRange)
	for name, state := range f.processes {
		if state.GetTerm() != 2*termsPerRange {
			t.Errorf("%s is in term %d, expected %d", name, state.GetTerm(), 2*termsPerRange)
		}
	}
}

// The sender of an earlier reply may since have lost its disk, and have started that range without this incarnation's number.
func TestResultInANewTermRangeNeedsRepliesToALaterRound(t *testing.T) {
	for _, isSenderReachable := range []bool{false, true} {
		f := newSearchFixture("a", "b", "c")
		requireNoPosition(t, f.exchangeMessages(1))
		early, leader := f.processes["a"], f.processes["c"]
		delete(f.processes, "c")
		requireNoPosition(t, f.exchangeMessages(1))
		delete(f.processes, "a")
		leader.IsLeader, leader.Term, f.processes["c"] = true, termsPerRange+1, leader
		requireNoPosition(t, f.exchangeMessages(1))
		if isSenderReachable {
			f.processes["a"] = early
			requirePosition(t, f.exchangeMessages(1), 10, termsPerRange+1)
		} else {
			requireNoPosition(t, f.exchangeMessages(10))
		}
	}
}
