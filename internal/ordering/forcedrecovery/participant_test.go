package forcedrecovery

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/platform/disk"
	"github.com/pollard-pay/pollard/internal/platform/simulator"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// testProcess is a participant whose role has no state.
type testProcess struct {
	*Participant
	process *simulator.Process
	refused *wire.Retirements
}

func startTestProcess(t *testing.T, scheduler *simulator.Scheduler, network *simulator.Network, peer wire.Peer, data *simulator.Disk) *testProcess {
	p := &testProcess{process: scheduler.NewProcess()}
	endpoint, fs := network.Attach(p.process, peer), data.Mount(p.process)
	if err := disk.CreateDirectory(fs, "/data"); err != nil {
		t.Fatal(err)
	}
	p.Participant = NewParticipant(Options{
		Host: Host{RefusePeers: func(record *wire.Retirements) { p.refused = record }},
		Loop: p.process.NewLoop("test"), Network: endpoint, FS: fs, Directory: "/data", Logger: slog.New(slog.DiscardHandler),
		RunStep: func(_ *wire.ForcedRecoveryRequest, done func(*wire.ForcedRecoveryReply)) {
			done(new(wire.ForcedRecoveryReply))
		},
	})
	endpoint.Handler = p.HandleMessage
	return p
}

func TestRetirementsAreDurableBeforeTheReplyAndReachAProcessThatStarts(t *testing.T) {
	scheduler := simulator.NewScheduler(1)
	network, data, orderer := scheduler.NewNetwork(), scheduler.NewDisk(), wire.Peer{Name: "orderer-1", Role: wire.RoleOrderer}
	coordinator := startTestProcess(t, scheduler, network, wire.Peer{Name: "node-1", Role: wire.RoleNode}, scheduler.NewDisk())
	survivor := startTestProcess(t, scheduler, network, orderer, data)
	fence := func(retirements *wire.Retirements) (replies Replies) {
		request := &wire.ForcedRecoveryRequest{Step: wire.ForcedRecoveryRequest_STEP_FENCE, Retirements: retirements}
		coordinator.RunRound(Round{Request: request, recipients: []string{orderer.Name}, awaited: []string{orderer.Name}}, func(result Replies) { replies = result })
		scheduler.RunUntil(2*roundTimeout, func() bool { return replies != nil })
		return replies
	}
	expected := &wire.Retirements{Enrollments: []*wire.Enrollment{{Name: "orderer-2", Id: "lost"}}, Term: 10, Attempt: 1, Generation: 7}
	data.IsFull = true
	if replies := fence(expected); len(replies) > 0 {
		t.Fatalf("a process with a full disk replies %v, expected no reply", replies)
	}
	data.IsFull = false
	fence(expected)
	survivor.process.Kill()
	data.LosePower()
	survivor = startTestProcess(t, scheduler, network, orderer, data)
	if !proto.Equal(survivor.refused, expected) {
		t.Errorf("after a power loss the process refuses %v, expected %v", survivor.refused, expected)
	}
	if actual := fence(&wire.Retirements{Term: 10, Attempt: 2})[orderer.Name].GetRetirements(); !proto.Equal(actual, expected) {
		t.Errorf("another attempt with the same term gets %v, expected %v", actual, expected)
	}

	for peer, firstMessage := range map[wire.Peer]proto.Message{
		{Name: "orderer-3", Role: wire.RoleOrderer}: new(wire.RecoveryRequest), {Name: "node-2", Role: wire.RoleNode}: new(wire.RecoveryReply),
	} {
		empty := startTestProcess(t, scheduler, network, peer, scheduler.NewDisk())
		empty.Network.Send(orderer.Name, firstMessage)
		scheduler.RunFor(time.Second)
		if !proto.Equal(empty.refused, expected) {
			t.Errorf("%s refuses %v, expected %v", peer.Name, empty.refused, expected)
		}
	}
}

func TestRetirementRevokesACertificateWithOrWithoutAnID(t *testing.T) {
	chainList := &wire.RevocationList{RetiredEnrollmentIds: []string{"old"}, UnenrolledNames: []string{"node-1", "node-2"}}
	list := ApplyRetirements(chainList, &wire.Retirements{Enrollments: []*wire.Enrollment{{Name: "node-1"}, {Name: "node-3", Id: "lost"}}})
	if !slices.Equal(list.GetRetiredEnrollmentIds(), []string{"old", "lost"}) || !slices.Equal(list.GetUnenrolledNames(), []string{"node-2"}) || len(chainList.GetUnenrolledNames()) != 2 {
		t.Errorf("%v becomes %v, expected a copy that revokes node-1 and the ID \"lost\"", chainList, list)
	}
}
