package recovery

import (
	"fmt"
	"slices"
	"strings"

	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const (
	// maxNamesInStatus limits a list of processes in a status line.
	maxNamesInStatus = 5
	// maxUnansweredRequests (1 s) make a process silent, whatever it has replied earlier in the round.
	maxUnansweredRequests = 20
)

// search finds the required position. It is pure; model/recovery.pml checks its rules.
//
// It asks in numbered rounds. A reply counts only if the same incarnation of its sender also qualified in
// the previous round. All counted replies then held at one instant, between the rounds, so no sender can
// have lost a fence before the last one was set. There are three sources:
//
//   - All orderers: the longest log. An entry was committed on a majority, and only a minority of disks fails.
//   - A quorum of the other orderers, which intersects every majority that this one was part of. They
//     must have recovered themselves. Their terms bound the terms in which this orderer acknowledged
//     entries, and either the leader of the last such term answers, or they all leave those terms.
//   - Every node and a majority of the orderers, all fenced in a new term range: the newest exposed position.
type search struct {
	// mayUseNodes enables the third source.
	mayUseNodes bool
	// mustHearNodes delays the first source, unless a peer has a leader, until every node has reported its position.
	mustHearNodes bool
	heardNodes    map[string]bool

	peers []string
	// nodes are those of the newest configuration that anyone has reported.
	nodes                        []string
	configVersion, nodeNamesHash uint64
	// configPosition is that of the last reply whose configuration was adopted.
	configPosition *wire.LogPosition
	// isRepeated disables the second source, which would return the same unreachable position.
	isRepeated bool

	round             uint64
	current, previous map[string]*wire.RecoveryReply
	// knownRange is the greatest term range that was known when the round began, and bounds that of a result. An orderer
	// that has replied in this round may since have lost its disk and started a later one: see announcement.
	knownRange uint64
	// requestCount counts the calls of visitRequests, and repliedAt has its value at each sender's last reply.
	requestCount int
	repliedAt    map[string]int

	// peerFence, once set, is above every term in which an earlier incarnation followed a leader.
	peerFence uint64
	// rangeTerm, once set, starts a term range that no node has heard of. It becomes a fence only after every node has
	// reserved it, so that a later search cannot choose the same range.
	rangeTerm       uint64
	isRangeReserved bool
}

type searchResult struct {
	source   string
	position *wire.LogPosition
	// term is the term to enter. The orderer votes only in later ones.
	term uint64
}

func newSearch(peers []string, firstRound uint64, isRepeated bool) *search {
	return &search{
		peers: peers, round: firstRound, isRepeated: isRepeated,
		current: map[string]*wire.RecoveryReply{}, repliedAt: map[string]int{}, heardNodes: map[string]bool{},
	}
}

// countTolerated returns how many orderers a majority can lack.
func (s *search) countTolerated() int {
	return len(s.peers) + 1 - chain.ComputeMajority(len(s.peers)+1)
}

// adoptNodes takes the nodes of config if it is the newest so far, and reports whether it is.
func (s *search) adoptNodes(config *wire.Config) bool {
	if s.nodes != nil && config.GetVersion() <= s.configVersion {
		return false
	}
	s.configVersion, s.nodeNamesHash, s.nodes = config.GetVersion(), chain.HashNodeNames(config), nil
	for _, node := range chain.ListExpectedNodes(config) {
		s.nodes = append(s.nodes, node.GetName())
	}
	return true
}

// visitRequests yields the requests of the current round.
func (s *search) visitRequests(visit func(recipient string, request *wire.RecoveryRequest)) {
	s.requestCount++
	var rangeFence uint64
	if s.isRangeReserved {
		rangeFence = s.rangeTerm
	}
	for _, name := range s.peers {
		visit(name, &wire.RecoveryRequest{Round: s.round, ConfigVersion: s.configVersion, FenceTerm: max(s.peerFence, rangeFence)})
	}
	for _, name := range s.nodes {
		visit(name, &wire.RecoveryRequest{Round: s.round, ConfigVersion: s.configVersion, FenceTerm: rangeFence, ReservedTerm: s.rangeTerm})
	}
}

// maySendNumbers reports whether a request to recipient has the incarnation numbers. A node gets them only once a peer
// has stored them, and always with rangeTerm. Otherwise an instance that every peer refuses, and that therefore cannot
// recover, would make the running one recover again.
func (s *search) maySendNumbers(recipient string) bool {
	return s.rangeTerm != 0 || slices.ContainsFunc(s.peers, func(name string) bool {
		_, hasReplied := s.repliedAt[name]
		return hasReplied || name == recipient
	})
}

// addReply reports whether reply belongs to the current round.
func (s *search) addReply(sender string, reply *wire.RecoveryReply) bool {
	if reply.GetRound() != s.round {
		return false
	}
	s.current[sender], s.repliedAt[sender] = reply, s.requestCount
	return true
}

func (s *search) isSilent(name string) bool {
	return s.current[name] == nil || s.requestCount-s.repliedAt[name] > maxUnansweredRequests
}

// isLeaderReported reports whether a fence could depose a working leader. It affects only liveness. A silent peer may
// have died since its report, which therefore counts only until a majority, this orderer included, is heard.
func (s *search) isLeaderReported() bool {
	senders := slices.DeleteFunc(slices.Clone(s.peers), s.isSilent)
	if len(senders)+1 < chain.ComputeMajority(len(s.peers)+1) {
		senders = s.peers
	}
	return slices.ContainsFunc(senders, func(name string) bool { return s.current[name].GetHasLeader() })
}

// replySet holds the qualifying replies of the current round. Those in stable also qualified in the previous one.
type replySet struct{ current, stable []*wire.RecoveryReply }

func (s *search) selectReplies(senders []string, qualifies func(*wire.RecoveryReply) bool) replySet {
	var set replySet
	for _, name := range senders {
		reply, earlier := s.current[name], s.previous[name]
		if reply == nil || !qualifies(reply) {
			continue
		}
		set.current = append(set.current, reply)
		if earlier != nil && earlier.GetSenderIncarnation() == reply.GetSenderIncarnation() && qualifies(earlier) {
			set.stable = append(set.stable, reply)
		}
	}
	return set
}

func acceptAny(*wire.RecoveryReply) bool { return true }

func mergeReplies(source string, replies []*wire.RecoveryReply) *searchResult {
	result := &searchResult{source: source}
	for _, reply := range replies {
		result.position, result.term = wire.MaxPosition(result.position, reply.GetPosition()), max(result.term, reply.GetTerm())
	}
	return result
}

// evaluateRound returns the result, or else reports whether another round has begun. own describes this orderer.
// A round ends only when it has enough replies for some source, so slow replies are never lost.
func (s *search) evaluateRound(own *wire.RecoveryReply, mayRepeatRound bool) (result *searchResult, isNewRound bool) {
	for _, trySource := range []func(*wire.RecoveryReply) (*searchResult, bool){s.tryAllOrderers, s.tryPeerQuorum, s.tryNodes} {
		result, isRoundComplete := trySource(own)
		if result != nil {
			result.term = max(result.term, own.GetTerm())
			if getTermRange(result.term) <= s.knownRange {
				return result, false
			}
		}
		isNewRound = isNewRound || isRoundComplete
	}
	if !isNewRound || !mayRepeatRound && s.previous != nil {
		return nil, false
	}
	s.knownRange = max(s.knownRange, getTermRange(own.GetTerm()))
	for _, reply := range s.current {
		s.knownRange = max(s.knownRange, getTermRange(reply.GetTerm()))
	}
	s.round, s.previous, s.current = s.round+1, s.current, map[string]*wire.RecoveryReply{}
	return nil, true
}

func (s *search) tryAllOrderers(own *wire.RecoveryReply) (result *searchResult, isRoundComplete bool) {
	replies := s.selectReplies(s.peers, acceptAny)
	// With too many empty logs, a whole majority may have lost an entry, and only the nodes can tell.
	isComplete := func(peers []*wire.RecoveryReply) bool {
		return len(peers) == len(s.peers) && len(peers)+1-countLogs(append(peers, own)) <= s.countTolerated()
	}
	if isComplete(replies.stable) {
		// All disks may be old, which only a node can tell.
		if s.mustHearNodes && slices.ContainsFunc(s.nodes, func(name string) bool { return !s.heardNodes[name] }) &&
			!slices.ContainsFunc(replies.stable, (*wire.RecoveryReply).GetHasLeader) {
			return nil, false
		}
		return mergeReplies("all orderers", append(replies.stable, own)), true
	}
	return nil, isComplete(replies.current)
}

func (s *search) tryPeerQuorum(own *wire.RecoveryReply) (result *searchResult, isRoundComplete bool) {
	quorum := s.countTolerated() + 1
	confirmed := s.selectReplies(s.peers, (*wire.RecoveryReply).GetIsConfirmed)
	if s.isRepeated || len(confirmed.current) < quorum {
		return nil, false
	}
	if len(confirmed.stable) < quorum {
		return nil, true
	}
	result = mergeReplies("a quorum of the other orderers", confirmed.stable)
	for _, reply := range confirmed.stable {
		result.position = wire.MaxPosition(result.position, reply.GetRequiredPosition())
	}
	for _, reply := range confirmed.stable {
		if reply.GetIsLeader() && reply.GetTerm() == result.term {
			return mergeReplies("the leader", []*wire.RecoveryReply{reply}), true
		}
	}
	if s.peerFence == 0 && !s.isLeaderReported() {
		s.peerFence = max(result.term, own.GetTerm()) + 1
	}
	fenced := s.selectReplies(s.peers, func(reply *wire.RecoveryReply) bool { return reply.GetIsConfirmed() && reply.GetTerm() >= s.peerFence })
	if s.peerFence == 0 || len(fenced.stable) < quorum {
		// While the peers follow a leader, the round stays open for that leader's reply.
		return nil, s.peerFence != 0 && len(fenced.current) >= quorum || slices.ContainsFunc(confirmed.current, (*wire.RecoveryReply).GetIsLeader)
	}
	return result, true
}

// countLogs returns how many of the orderers are not empty.
func countLogs(orderers []*wire.RecoveryReply) (count int) {
	for _, reply := range orderers {
		if reply.GetPosition().GetIndex() != 0 {
			count++
		}
	}
	return count
}

func isUnconfirmed(reply *wire.RecoveryReply) bool { return !reply.GetIsConfirmed() }

// hasUnknownNodes reports whether reply is from a node that has exposed a later configuration with other nodes. After a
// restart it cannot name them.
func (s *search) hasUnknownNodes(reply *wire.RecoveryReply) bool {
	return reply.GetExposed().GetConfigVersion() > s.configVersion && reply.GetExposed().GetNodeNamesHash() != s.nodeNamesHash
}

// areRepliesSufficient reports whether the replies of orderers, this one included, and of nodes suffice for the
// third source. A node that has not reached a leader since it started may have an old disk. It counts only
// together with the logs of all orderers but one: losing an entry then takes more failed disks than tolerated.
func (s *search) areRepliesSufficient(orderers, nodes []*wire.RecoveryReply) bool {
	return len(nodes) == len(s.nodes) && !slices.ContainsFunc(nodes, s.hasUnknownNodes) && len(orderers) >= chain.ComputeMajority(len(s.peers)+1) &&
		(countLogs(orderers) >= len(s.peers) || !slices.ContainsFunc(nodes, isUnconfirmed))
}

func (s *search) tryNodes(own *wire.RecoveryReply) (result *searchResult, isRoundComplete bool) {
	if !s.isRangeReserved {
		orderers, nodes := append(s.selectReplies(s.peers, acceptAny).current, own), s.selectReplies(s.nodes, acceptAny).current
		if s.mayUseNodes && s.areRepliesSufficient(orderers, nodes) && !own.GetHasLeader() && !s.isLeaderReported() {
			s.reserveRange(orderers, nodes)
		}
		return nil, false
	}
	isFenced := func(reply *wire.RecoveryReply) bool { return reply.GetTerm() >= s.rangeTerm }
	peers, nodes := s.selectReplies(s.peers, isFenced), s.selectReplies(s.nodes, isFenced)
	orderers := append(peers.stable, own)
	switch {
	case !s.areRepliesSufficient(orderers, nodes.stable):
		return nil, s.areRepliesSufficient(append(peers.current, own), nodes.current)
	case slices.ContainsFunc(nodes.stable, isUnconfirmed):
		result = mergeReplies("every node and all orderers but one", append(orderers, nodes.stable...))
	default:
		result = mergeReplies("every node", nodes.stable)
	}
	// A configuration that none of these nodes has exposed may have removed a node that has exposed more than they have.
	if !slices.ContainsFunc(nodes.stable, func(reply *wire.RecoveryReply) bool { return reply.GetExposed().GetConfigVersion() >= s.configVersion }) {
		result.position = wire.MaxPosition(result.position, s.configPosition)
	}
	return result, true
}

func (s *search) reserveRange(orderers, nodes []*wire.RecoveryReply) {
	if s.rangeTerm == 0 {
		for _, reply := range slices.Concat(orderers, nodes) {
			s.rangeTerm = max(s.rangeTerm, GetNextRangeStart(max(reply.GetTerm(), reply.GetReservedTerm())))
		}
	}
	s.isRangeReserved = !slices.ContainsFunc(nodes, func(reply *wire.RecoveryReply) bool { return reply.GetReservedTerm() < s.rangeTerm })
}

// describeWait says in one line which replies are missing.
func (s *search) describeWait() string {
	var silent, empty, recovering, restarted []string
	for _, name := range slices.Concat(s.peers, s.nodes) {
		switch reply := s.current[name]; {
		case s.isSilent(name):
			silent = append(silent, name)
		case slices.Contains(s.peers, name) && reply.GetPosition().GetIndex() == 0:
			empty = append(empty, name)
		case reply.GetIsConfirmed():
		case slices.Contains(s.peers, name):
			recovering = append(recovering, name)
		default:
			restarted = append(restarted, name)
		}
	}
	return fmt.Sprintf("its required log position from all orderers, from %d recovered ones, or from a majority and every node", s.countTolerated()+1) +
		formatNames("no reply from", silent) + formatNames("empty:", empty) +
		formatNames("also recovering:", recovering) + formatNames("restarted since the last leader:", restarted)
}

func formatNames(label string, names []string) string {
	if len(names) == 0 {
		return ""
	}
	if len(names) > maxNamesInStatus {
		names = append(names[:maxNamesInStatus], fmt.Sprintf("%d more", len(names)-maxNamesInStatus))
	}
	return fmt.Sprintf("; %s %s", label, strings.Join(names, ", "))
}
