package simulation

import (
	"context"
	"encoding/base32"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/cluster/discovery"
	"github.com/pollard-pay/pollard/internal/gateway/admin"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/node"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/simulator"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// unusedAddress satisfies the validation of a new process. The simulated network routes by name.
const unusedAddress = "simulated.invalid:1"

// operator runs the blocking admin service as a coroutine of the scheduler, so it stays deterministic.
type operator struct {
	*simulation
	// sleep returns false once the simulation has ended.
	sleep func(time.Duration) bool
}

// startOperatorTask does nothing while another task runs. A task continues until it has succeeded.
func (s *simulation) startOperatorTask(name string, task func(operator)) (undo func()) {
	if s.operatorTask == "" {
		s.operatorTask = name
		s.stopOperator = s.startOperator(task, func() {
			s.operatorTask = ""
			s.logger.Info("operator finished: " + name)
		})
	}
	return func() {}
}

// startOperator calls done once task has returned.
func (s *simulation) startOperator(task func(operator), done func()) (stop func()) {
	resume, stop := iter.Pull(func(sleep func(time.Duration) bool) { task(operator{s, sleep}) })
	var step func()
	step = func() {
		if delay, isSleeping := resume(); isSleeping {
			s.AfterFunc(delay, step)
		} else {
			done()
		}
	}
	step()
	return stop
}

// retryCall makes a call through random nodes until it succeeds.
func (o operator) retryCall(call func(context.Context, adminBackend) error) {
	for o.sleep(o.DrawDuration(0, 300*time.Millisecond)) {
		target := o.drawRunningNode()
		if target == nil {
			continue
		}
		ctx, cancel := context.WithCancel(context.Background())
		err := call(ctx, adminBackend{o, target.node, target.process, cancel})
		cancel()
		if err == nil {
			return
		}
		o.logger.Debug("operator retries", "error", err)
	}
}

func callAdmin[Request, Response any](o operator, method func(*admin.Service, context.Context, Request) (Response, error), request Request) {
	o.retryCall(func(ctx context.Context, backend adminBackend) error {
		response, err := method(admin.NewService(backend, backend, o.logger), ctx, request)
		if step, isStep := any(response).(*pollardv1.StepResponse); isStep && err == nil && !step.GetDone() {
			return errors.New(step.String())
		}
		return err
	})
}

func (s *simulation) changeProofTime() func() {
	return s.startOperatorTask("change of the proof time", func(o operator) {
		callAdmin(o, (*admin.Service).SetProofTime, &pollardv1.SetProofTimeRequest{ProofTimeMicros: uint64(drawProofTime(s.Scheduler).Microseconds())})
	})
}

// changeLimitRules replaces the profiles of the codes above 0, or moves midnight to within the next minute.
func (s *simulation) changeLimitRules() func() {
	if !s.hasVersion5() {
		return func() {}
	}
	return s.startOperatorTask("change of the limit rules", func(o operator) {
		for code := range uint16(3) {
			o.retryCall(func(ctx context.Context, backend adminBackend) error {
				return admin.NewService(backend, backend, o.logger).ChangeLimitRules(ctx, "change the rules", func(config *wire.Config) (err error) {
					rules := chain.GetLimitRules(config)
					next := rules.WithOffset(-1 - block.UTCOffset(s.Now()/time.Minute))
					if code > 0 {
						profile := block.Profile{ProfileKey: block.ProfileKey{Code: code}}
						for kind := range profile.Limits {
							profile.Limits[kind] = drawElement(s.Scheduler, 0, block.NewLimit(3*(s.generator.drawAmount()-1)))
						}
						next, err = rules.WithProfile(profile)
					}
					config.LimitRules = next.GetEncoding()
					return err
				})
			})
		}
	})
}

// archiveBodies expires the blocks that have been ordered so far. Without a location, it raises the archived height as a node of the
// previous release does, which must delete nothing.
func (s *simulation) archiveBodies() func() {
	return s.startOperatorTask("archiving", func(o operator) {
		height := s.observeNodes()
		o.retryCall(func(ctx context.Context, backend adminBackend) (err error) {
			change := &wire.ConfigChange{PreviousVersion: s.config.GetVersion(), Config: proto.CloneOf(s.config)}
			if history := change.Config.GetHistory(); history != nil {
				history.RequestedHeight = uint64(height)
			} else {
				change.Config.ArchiveLocation, change.Config.ArchivedHeight = "/archive", uint64(height)
			}
			backend.Propose(&wire.Command{Command: &wire.Command_ConfigChange{ConfigChange: change}}, func(refusal error) { err = refusal })
			return errors.Join(err, ctx.Err())
		})
	})
}

// drawEnrollmentID replaces pki.GenerateEnrollmentID, whose results no seed determines.
func (s *simulation) drawEnrollmentID() string {
	return base32.StdEncoding.EncodeToString(fmt.Appendf(nil, "%020d", s.Random.Uint64()))
}

// replaceProver adds a prover and revokes the key of another, which keeps running.
func (s *simulation) replaceProver() func() {
	return s.startOperatorTask("replacement of a prover", func(o operator) {
		s.observeNodes()
		old := drawElement(s.Scheduler, slices.DeleteFunc(slices.Clone(s.config.GetProvers()), (*wire.ProverConfig).GetRevoked)...)
		s.provers = s.addMachines(wire.RoleProver, s.provers, 1)
		added := newProverConfig(s.provers[len(s.provers)-1].name)
		callAdmin(o, (*admin.Service).RegisterProcess, &pollardv1.RegisterProcessRequest{
			Role: string(wire.RoleProver), Name: added.GetName(), Address: unusedAddress, PublicKey: added.GetPublicKey(), Shards: old.GetShards(),
			EnrollmentId: s.drawEnrollmentID(),
		})
		callAdmin(o, (*admin.Service).RevokeProver, &pollardv1.RevokeProverRequest{Prover: old.GetName()})
	})
}

// moveReplicas adds or removes a node.
func (s *simulation) moveReplicas() func() {
	if len(s.nodes) > s.replicaCount && s.DrawBool(0.6) {
		return s.startOperatorTask("removal of a node", func(o operator) {
			removed := drawSubset(s.Scheduler, 1, s.nodes)
			callAdmin(o, (*admin.Service).RemoveNode, &pollardv1.RemoveNodeRequest{Node: removed[0].name})
			s.crash(removed...)
			s.nodes = excludeMachines(s.nodes, removed)
		})
	}
	return s.startOperatorTask("addition of a node", func(o operator) {
		callAdmin(o, (*admin.Service).RegisterProcess, &pollardv1.RegisterProcessRequest{
			Role: string(wire.RoleNode), Name: formatName(wire.RoleNode, s.machineCounts[wire.RoleNode]),
			Address: unusedAddress, Endpoint: "http://" + unusedAddress, EnrollmentId: s.drawEnrollmentID(),
		})
		s.nodes = s.addMachines(wire.RoleNode, s.nodes, 1)
		callAdmin(o, (*admin.Service).Rebalance, &pollardv1.RebalanceRequest{})
	})
}

// adminBackend returns from each call only once it has completed, so the service never blocks by itself.
type adminBackend struct {
	operator
	node    *node.Node
	process *simulator.Process
	cancel  context.CancelFunc
}

func (b adminBackend) awaitCall(start func(markDone func())) {
	isDone := false
	for start(func() { isDone = true }); !isDone; {
		if b.process.IsStopped() || !b.sleep(2*time.Millisecond) {
			b.cancel()
			return
		}
	}
}

// SurveyProcesses is not needed, because a simulated orderer keeps its address.
func (b adminBackend) SurveyProcesses(context.Context, []string) map[string]discovery.Process {
	return nil
}

func (b adminBackend) View() *chain.View { return b.node.Ordering().View() }

func (b adminBackend) LedgerTime() block.Timestamp { return b.node.Ordering().LedgerTime() }

func (b adminBackend) GetMaxLag() time.Duration { return b.node.Ordering().GetMaxLag() }

func (b adminBackend) ReadIndex(done func(block.Height, error)) {
	b.awaitCall(func(markDone func()) {
		b.node.Ordering().ReadIndex(func(height block.Height, err error) { done(height, err); markDone() })
	})
}

func (b adminBackend) Propose(command *wire.Command, done func(error)) {
	b.awaitCall(func(markDone func()) { b.node.Ordering().Propose(command, func(err error) { done(err); markDone() }) })
}

func (b adminBackend) GetReplicaReports(timeout time.Duration, done func([]*wire.ReplicaReport)) {
	b.awaitCall(func(markDone func()) {
		b.node.GetReplicaReports(timeout, func(reports []*wire.ReplicaReport) { done(reports); markDone() })
	})
}
