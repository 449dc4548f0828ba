package e2e

import (
	"fmt"
	"math"
	"net"
	"strconv"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/cluster/config"
	"github.com/pollard-pay/pollard/internal/platform/eventloop"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/prover/dispatcher"
	"github.com/pollard-pay/pollard/test/harness"
)

// minRefusalRounds is how often every request is repeated after the permitted ones have succeeded.
const minRefusalRounds = 20

// The test holds one certificate of each role, and sends the same requests with all of them.
func TestEachCertificateCanDoOnlyItsOwnJob(t *testing.T) {
	t.Parallel()
	running := harness.Start(t, harness.Options{Accounts: 20, Shards: 2})
	directory, ledger := running.LoadDirectory(t), running.NewNodeClient(t, "node-1")
	port, err := config.FindFreePorts(1)
	harness.RequireNoError(t, err)
	address := net.JoinHostPort("127.0.0.1", strconv.Itoa(port))
	senders := []*config.Process{{
		Member:    config.Member{Name: config.MonitorRole, Role: config.MonitorRole, Listen: address, Advertise: address},
		Directory: directory.GetPath(config.MonitoringDirectory), Genesis: directory.Genesis,
	}}
	for _, name := range []string{"orderer-5", "node-3", "prover-2"} {
		running.GetProcess(name).Kill(t)
		senders = append(senders, directory.FindProcess(name))
	}

	type answer struct {
		recipient   wire.Role
		description string
	}
	var answers sync.Map
	networks := map[wire.Role]wire.Network{}
	for _, sender := range senders {
		network := openTransport(t, sender)
		networks[sender.Role] = network
		proofs := dispatcher.New(dispatcher.Options{
			Name: sender.Name, Loop: eventloop.NewProcess(t.Context()).NewLoop("dispatcher"), Network: network, OnResult: func(dispatcher.Result) {},
		})
		proofs.SetConfig(directory.Genesis.GetConfig())
		network.Serve(func(from wire.Peer, message proto.Message) bool {
			answers.Store(answer{sender.Role, fmt.Sprint(proto.MessageName(message).Name(), " of ", from.Name)}, true)
			answers.Store(answer{sender.Role, "any message of " + from.Name}, true)
			return true
		})
	}
	proposeLimit := func(role wire.Role, maxBlocksPerProof uint32) {
		settings := proto.CloneOf(directory.Genesis.GetConfig())
		settings.MaxBlocksPerProof = maxBlocksPerProof
		change := &wire.Command_ConfigChange{ConfigChange: &wire.ConfigChange{PreviousVersion: settings.GetVersion(), Config: settings}}
		networks[role].Send("orderer-1", &wire.Proposal{RequestId: 1, Proposer: "node-3", Command: &wire.Command{Command: change}})
	}

	// An orderer ignores a request whose number is below that of the killed orderer-5.
	recoveryRequest := &wire.RecoveryRequest{IncarnationNumbers: []uint64{4: math.MaxInt64}}
	completedRounds := 0
	harness.WaitUntil(t, func() error {
		for _, network := range networks {
			network.Send("node-1", &wire.ReportRequest{})
			network.Send("node-1", &wire.RecoveryRequest{})
			network.Send("orderer-1", recoveryRequest)
			network.Send("orderer-1", &wire.StreamRequest{SubscriptionId: uint64(time.Now().UnixNano()), Index: 1})
		}
		proposeLimit(wire.RoleProver, 1)
		proposeLimit(config.MonitorRole, 1)
		for description, permittedRole := range map[string]wire.Role{
			"ReportReply of node-1": wire.RoleNode, "StreamUpdate of orderer-1": wire.RoleNode, "any message of prover-1": wire.RoleNode,
			"RecoveryReply of node-1": wire.RoleOrderer, "RecoveryReply of orderer-1": wire.RoleOrderer,
		} {
			for role := range networks {
				if _, wasAnswered := answers.Load(answer{role, description}); wasAnswered && role != permittedRole {
					t.Fatalf("the %s certificate got %s", role, description)
				} else if !wasAnswered && role == permittedRole {
					return fmt.Errorf("the %s certificate has not got %s", role, description)
				}
			}
		}
		completedRounds++
		if completedRounds < minRefusalRounds {
			return fmt.Errorf("%d rounds are complete", completedRounds)
		}
		return nil
	})
	// The proposals are compare-and-swap on one version, so the node's succeeds only if no other has.
	harness.WaitUntil(t, func() error {
		proposeLimit(wire.RoleNode, 2)
		if status, err := ledger.GetStatus(t.Context()); status.GetMaxBlocksPerProof() != 2 {
			return fmt.Errorf("max_blocks_per_proof is %d with error %v, expected the node's value of 2", status.GetMaxBlocksPerProof(), err)
		}
		return nil
	})
}
