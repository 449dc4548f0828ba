package forcedrecovery

import (
	"log/slog"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/platform/eventloop"
	"github.com/pollard-pay/pollard/internal/platform/groupcommit"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// Host is what the process around a Participant supplies. The zero value has no enrollment ID and refuses no peer.
type Host struct {
	// GetIdentity returns those fields of wire.ForcedRecoveryReply, which a reload of the credentials can change. It must not block.
	GetIdentity func() (enrollmentID string, registration []byte)
	// RefusePeers must make the network drop every further message of the retired processes. NewParticipant calls it too.
	RefusePeers func(*wire.Retirements)
}

// Options configure a Participant.
type Options struct {
	Host
	Loop      eventloop.Loop
	Network   wire.Network
	FS        vfs.FS
	Directory string
	Logger    *slog.Logger
	// RunStep takes the role's part of a request, and then calls done, on any loop, with the fields that describe its state.
	// It may drop the request, which is repeated.
	RunStep func(request *wire.ForcedRecoveryRequest, done func(*wire.ForcedRecoveryReply))
}

// Participant is an orderer's or a node's side of a forced recovery. Its methods are safe for concurrent use.
type Participant struct {
	Options
	// record includes changes that are not durable yet. Only the loop replaces it.
	record atomic.Pointer[wire.Retirements]

	// The remaining fields belong to the loop.
	savedRecord *wire.Retirements
	committer   *groupcommit.Committer
	// probeAnswers has the answers to this process's probes, by attempt.
	probeAnswers map[uint64][]*wire.ProbeAnswer
	exchanges    map[uint64]*exchange
}

// maxProbedAttempts limits the attempts whose probes are remembered.
const maxProbedAttempts = 64

// NewParticipant reads the stored retirements. It blocks on the disk.
func NewParticipant(options Options) *Participant {
	p := &Participant{Options: options, probeAnswers: map[uint64][]*wire.ProbeAnswer{}, exchanges: map[uint64]*exchange{}}
	p.committer = groupcommit.New(p.saveRecord)
	var err error
	// That is equivalent to an old disk: the chain and the other processes have the retirements too.
	if p.savedRecord, err = loadRetirements(options.FS, options.Directory); err != nil {
		options.Logger.Warn("cannot read which processes a forced recovery has retired", "error", err)
	}
	p.setRecord(p.savedRecord)
	return p
}

func (p *Participant) setRecord(record *wire.Retirements) {
	p.record.Store(record)
	if p.RefusePeers != nil {
		p.RefusePeers(record)
	}
}

// HandleMessage reports whether message is one of the participant's. It must see every message before the role does.
func (p *Participant) HandleMessage(from wire.Peer, message proto.Message) bool {
	if from.Role == wire.RoleProver {
		return false
	}
	switch message := message.(type) {
	case *wire.RecoveryRequest:
		p.announceRetirements(from.Name)
		return false
	case *wire.RecoveryReply:
		if from.Role == wire.RoleNode && !message.GetIsConfirmed() {
			p.announceRetirements(from.Name)
		}
		return false
	case *wire.Retirements:
		p.Loop.Post(func() { p.storeRetirements(message, func() {}) })
	case *wire.ForcedRecoveryRequest:
		if from.Role == wire.RoleNode || message.GetStep() == wire.ForcedRecoveryRequest_STEP_PROBE {
			p.Loop.Post(func() { p.handleRequest(from.Name, message) })
		}
	case *wire.ForcedRecoveryReply:
		p.Loop.Post(func() { p.handleReply(from.Name, message) })
	default:
		return false
	}
	return true
}

// announceRetirements informs a process that has just started. With an empty disk it dials the addresses of the genesis, at
// which the retired processes may still run.
func (p *Participant) announceRetirements(recipient string) {
	if record := p.record.Load(); len(record.GetEnrollments()) > 0 {
		p.Network.Send(recipient, record)
	}
}

func (p *Participant) handleRequest(coordinator string, request *wire.ForcedRecoveryRequest) {
	sendReply := func(reply *wire.ForcedRecoveryReply) {
		p.Loop.Post(func() {
			reply.Step, reply.Attempt, reply.Round = request.GetStep(), request.GetAttempt(), request.GetRound()
			reply.Retirements, reply.ProbeAnswers = p.record.Load(), p.probeAnswers[request.GetAttempt()]
			if p.GetIdentity != nil {
				reply.EnrollmentId, reply.Registration = p.GetIdentity()
			}
			p.Network.Send(coordinator, reply)
		})
	}
	switch request.GetStep() {
	case wire.ForcedRecoveryRequest_STEP_PROBE:
		sendReply(new(wire.ForcedRecoveryReply))
	case wire.ForcedRecoveryRequest_STEP_SURVEY:
		for _, name := range request.GetProbedNames() {
			p.Network.Send(name, &wire.ForcedRecoveryRequest{Step: wire.ForcedRecoveryRequest_STEP_PROBE, Attempt: request.GetAttempt()})
		}
		p.RunStep(request, sendReply)
	case wire.ForcedRecoveryRequest_STEP_FENCE:
		p.storeRetirements(request.GetRetirements(), func() { p.RunStep(request, sendReply) })
	default:
		p.RunStep(request, sendReply)
	}
}

func (p *Participant) handleReply(sender string, reply *wire.ForcedRecoveryReply) {
	if reply.GetStep() != wire.ForcedRecoveryRequest_STEP_PROBE {
		p.exchanges[reply.GetRound()].addReply(sender, reply)
		return
	}
	if len(p.probeAnswers) > maxProbedAttempts {
		clear(p.probeAnswers) // Each survey repeats its probes.
	}
	answers, answer := p.probeAnswers[reply.GetAttempt()], newProbeAnswer(sender, reply)
	if !containsMessage(answers, answer) {
		p.probeAnswers[reply.GetAttempt()] = append(answers, answer)
	}
}

func newProbeAnswer(sender string, reply *wire.ForcedRecoveryReply) *wire.ProbeAnswer {
	return &wire.ProbeAnswer{Enrollment: &wire.Enrollment{Name: sender, Id: reply.GetEnrollmentId()}, Registration: reply.GetRegistration()}
}

// storeRetirements calls done once the record includes added and is durable. After a failed write it does not.
func (p *Participant) storeRetirements(added *wire.Retirements, done func()) {
	record := p.record.Load()
	if merged := mergeRetirements(record, added); !proto.Equal(merged, record) {
		p.Logger.Warn("taking part in a forced recovery", "retired", merged.GetEnrollments(), "term", merged.GetTerm())
		p.setRecord(merged)
	}
	p.committer.Commit(func() {
		if proto.Equal(mergeRetirements(p.savedRecord, added), p.savedRecord) {
			done()
		}
	})
}

// saveRecord is the committer's write function.
func (p *Participant) saveRecord(done func()) {
	record := p.record.Load()
	if record == p.savedRecord {
		done()
		return
	}
	var err error
	p.Loop.Go(func() { err = saveRetirements(p.FS, p.Directory, record) }, func() {
		if err != nil {
			p.Logger.Error("cannot store which processes a forced recovery has retired", "error", err)
		} else {
			p.savedRecord = record
		}
		done()
	})
}
