// Package discovery lets the processes of a cluster find and describe each other without an ordering majority.
package discovery

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const (
	// SearchInterval is the interval at which the caller runs SearchOrderers. It exceeds that of an orderer's heartbeats.
	SearchInterval = 500 * time.Millisecond
	// searchFanOut is the number of nodes and provers that one search asks. 200 machines take about 12 s.
	searchFanOut = 8
	// surveyTimeout covers two new connections between regions.
	surveyTimeout  = time.Second
	resendInterval = 100 * time.Millisecond
)

// Transport is the part of *transport.Transport that a Service uses.
type Transport interface {
	Send(to string, message proto.Message)
	BuildHello() *wire.Hello
	ListAddresses(name string) []string
	SuggestAddress(name, address string)
	GetExclusionError(name string) error
}

// Service asks and answers for one process. It is safe for concurrent use.
type Service struct {
	name            string
	transport       Transport
	buildHostReport func() *wire.HostReport
	// wasHeard has an element for each orderer, whose names never change. SearchOrderers clears the values.
	wasHeard map[string]*atomic.Bool

	mutex         sync.Mutex
	lastRequestID uint64
	surveys       map[uint64]chan<- answer
	// searchIndex is the position in the list of nodes and provers at which the next search starts.
	searchIndex int
}

type answer struct {
	name    string
	process Process
}

// NewService returns the service of the named process.
func NewService(name string, orderers []*wire.OrdererConfig, transport Transport, buildHostReport func() *wire.HostReport) *Service {
	s := &Service{name: name, transport: transport, buildHostReport: buildHostReport, wasHeard: map[string]*atomic.Bool{}, surveys: map[uint64]chan<- answer{}}
	for _, orderer := range orderers {
		s.wasHeard[orderer.GetName()] = new(atomic.Bool)
	}
	return s
}

// HandleMessage implements wire.Handler. It must see every message, to learn which orderers reach this process.
func (s *Service) HandleMessage(from wire.Peer, message proto.Message) bool {
	switch message := message.(type) {
	case *wire.PeerExited:
	case *wire.ProcessInfoRequest:
		s.transport.Send(from.Name, s.buildInfo(message.GetRequestId()))
		return true
	case *wire.ProcessInfo:
		s.handleInfo(from.Name, message)
		return true
	default:
		if from.Role == wire.RoleOrderer && s.wasHeard[from.Name] != nil {
			s.wasHeard[from.Name].Store(true)
		}
	}
	return false
}

func (s *Service) buildInfo(requestID uint64) *wire.ProcessInfo {
	info := &wire.ProcessInfo{RequestId: requestID, Hello: s.transport.BuildHello(), Host: s.buildHostReport(), WallTime: time.Now().UnixMicro()}
	for name := range s.wasHeard {
		for _, address := range s.transport.ListAddresses(name) {
			info.Orderers = append(info.Orderers, &wire.OrdererConfig{Name: name, Address: address})
		}
	}
	return info
}

func (s *Service) handleInfo(sender string, info *wire.ProcessInfo) {
	for _, orderer := range info.GetOrderers() {
		if s.wasHeard[orderer.GetName()] != nil {
			s.transport.SuggestAddress(orderer.GetName(), orderer.GetAddress())
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	select {
	case s.surveys[info.GetRequestId()] <- answer{sender, Process{Hello: info.GetHello(), Host: info.GetHost(), ClockOffset: time.Until(time.UnixMicro(info.GetWallTime()))}}:
	default: // The survey has ended or is behind, and asks again.
	}
}

// SearchOrderers asks for the orderers' addresses if an orderer has been silent since the previous call. It asks
// the orderers, which also tells them this process's address, and if all are silent the other processes of config in turn.
func (s *Service) SearchOrderers(config *wire.Config) {
	heardCount, otherCount := 0, 0
	for name, wasHeard := range s.wasHeard {
		if name != s.name {
			otherCount++
			if wasHeard.Swap(false) {
				heardCount++
			}
		}
	}
	if heardCount == otherCount {
		return
	}
	recipients := slices.Collect(maps.Keys(s.wasHeard))
	if others := ListProcesses(config)[len(config.GetOrderers()):]; heardCount == 0 {
		s.mutex.Lock()
		for range min(searchFanOut, len(others)) {
			s.searchIndex = (s.searchIndex + 1) % len(others)
			recipients = append(recipients, others[s.searchIndex])
		}
		s.mutex.Unlock()
	}
	for _, name := range recipients {
		s.transport.Send(name, &wire.ProcessInfoRequest{})
	}
}

// ListProcesses returns the names of the orderers, the nodes and the provers that are not revoked, in this order.
func ListProcesses(config *wire.Config) (names []string) {
	for _, orderer := range config.GetOrderers() {
		names = append(names, orderer.GetName())
	}
	for _, node := range config.GetNodes() {
		names = append(names, node.GetName())
	}
	for _, prover := range config.GetProvers() {
		if !prover.GetRevoked() {
			names = append(names, prover.GetName())
		}
	}
	return names
}

// Process is what a survey has found out about one process. At most one of Hello and ExclusionError is set.
type Process struct {
	// Hello and Host are the process's description of itself, if it has answered.
	Hello *wire.Hello
	Host  *wire.HostReport
	// ClockOffset is its wall clock when it answered, minus this process's when the answer arrived.
	ClockOffset time.Duration
	// ExclusionError says why this process and that one cannot communicate.
	ExclusionError error
}

// SurveyProcesses returns an element for each name, once all have answered, or else after a second or the end of ctx.
func (s *Service) SurveyProcesses(ctx context.Context, names []string) map[string]Process {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	answers := make(chan answer, len(names))
	requestID, unregister := s.registerSurvey(answers)
	defer unregister()

	processes, silent := make(map[string]Process, len(names)), slices.Clone(names)
	for resend := time.After(0); len(silent) > 0 && ctx.Err() == nil; {
		select {
		case <-resend:
			for _, name := range silent {
				s.transport.Send(name, &wire.ProcessInfoRequest{RequestId: requestID})
			}
			resend = time.After(resendInterval)
		case received := <-answers:
			if index := slices.Index(silent, received.name); index >= 0 {
				processes[received.name], silent = received.process, slices.Delete(silent, index, index+1)
			}
		case <-ctx.Done():
		}
	}
	for _, name := range silent {
		processes[name] = Process{ExclusionError: s.transport.GetExclusionError(name)}
	}
	return processes
}

func (s *Service) registerSurvey(answers chan<- answer) (requestID uint64, unregister func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lastRequestID++
	requestID, s.surveys[s.lastRequestID] = s.lastRequestID, answers
	return requestID, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.surveys, requestID)
	}
}
