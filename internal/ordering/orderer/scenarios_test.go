package orderer_test

import (
	"cmp"
	"flag"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/simulator"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

var scenarioSeedCount = flag.Uint64("scenario-seed-count", 2, "number of seeds of TestScenarios")

// regionRoundTrips is keyed by two zones in ascending order.
var regionRoundTrips = map[string]time.Duration{"ab": 30 * time.Millisecond, "ac": 60 * time.Millisecond, "bc": 70 * time.Millisecond}

// TestScenarios runs each file of testdata under several seeds, which must all give the expected output. The limits are
// in simulated time, so they check the protocol and not the machine. o1 to o5 are the orderers, and n1 to n3 the nodes.
//
//	start [zones|regions]     a new cluster that o1 leads; zone a has o1, o2 and n1, b has o3, o4 and n2, c has o5 and n3
//	kill, power-off, pause, resume, restart, stop, report-exit, isolate NAME...     only kill and stop close the sockets
//	partition NAME... from=(NAME, ...), block NAME to=NAME, heal
//	delay NAME... by=DURATION, slow-disk NAME... by=DURATION, flap NAME by=DURATION period=DURATION
//	limit-bulk NAME... bytes=RATE     what they receive each second in bulk messages
//	set-leader-zone [ZONE], propose NODE, wait DURATION
//	run DURATION [nodes=(NAME, ...)] [max-latency=DURATION]     each node orders blocks and reads, one at a time
//
// run prints the leader, the number of elections, each node's stream source, and any latency above the limit.
func TestScenarios(t *testing.T) {
	t.Parallel()
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		t.Parallel()
		for seed := range *scenarioSeedCount {
			s := &scenario{t: t, seed: seed}
			datadriven.RunTest(t, path, s.runCommand)
		}
	})
}

type scenario struct {
	*cluster
	t    *testing.T
	seed uint64
	// sources holds the orderer that each node last subscribed to.
	sources map[string]string
	term    uint64
}

func abbreviateName(name string) string { return name[:1] + name[len(name)-1:] }

func (s *scenario) findMachines(names ...string) (hosts []*machine) {
	for _, name := range names {
		index := slices.IndexFunc(s.listMachines(), func(host *machine) bool { return abbreviateName(host.name) == name })
		if index < 0 {
			s.t.Fatalf("machine %q is unknown", name)
		}
		hosts = append(hosts, s.listMachines()[index])
	}
	return hosts
}

func (s *scenario) parseDuration(text string) time.Duration {
	duration, err := time.ParseDuration(text)
	s.requireNoError(err)
	return duration
}

func (s *scenario) runCommand(_ *testing.T, data *datadriven.TestData) string {
	var operands []string
	options := map[string][]string{"max-latency": {"1h"}, "nodes": {"n1", "n2", "n3"}}
	for _, argument := range data.CmdArgs {
		options[argument.Key] = argument.Vals
		if len(argument.Vals) == 0 {
			operands = append(operands, argument.Key)
		}
	}
	switch data.Cmd {
	case "start":
		s.startScenario(strings.Join(operands, ""))
	case "run":
		return s.runLoad(s.parseDuration(operands[0]), s.findMachines(options["nodes"]...), s.parseDuration(options["max-latency"][0]))
	case "wait":
		s.RunFor(s.parseDuration(operands[0]))
	case "propose":
		node := s.findMachines(operands...)[0]
		node.client.Propose(s.buildBlock(node, validProof), s.requireNoError)
	case "heal":
		s.network.Heal()
	case "set-leader-zone":
		s.changeConfig(func(config *wire.Config) { config.OrderingLeaderZone = strings.Join(operands, "") })
	default:
		for _, host := range s.findMachines(operands...) {
			s.injectFault(data.Cmd, host, options)
		}
	}
	return ""
}

func (s *scenario) injectFault(fault string, host *machine, options map[string][]string) {
	c := s.cluster
	switch fault {
	case "kill":
		c.network.ReportExit(host.name)
		c.cutPower(host)
	case "stop":
		host.orderer.HandOver(func() { c.AfterFunc(0, func() { s.injectFault("kill", host, nil) }) })
	case "power-off":
		c.cutPower(host)
	case "pause":
		host.process.Pause()
	case "resume":
		host.process.Resume()
	case "restart":
		c.startMachines(host)
	case "report-exit":
		c.network.ReportExit(host.name)
	case "isolate":
		c.network.Isolate(host.name)
	case "partition":
		c.partitionNetwork([]*machine{host}, s.findMachines(options["from"]...))
	case "block":
		c.network.Block(host.name, s.findMachines(options["to"]...)[0].name)
	case "delay":
		c.network.SendDelays[host.name] = s.parseDuration(options["by"][0])
	case "slow-disk":
		host.process.MaxWorkDelay = max(s.parseDuration(options["by"][0]), simulator.DefaultMaxWorkDelay)
	case "limit-bulk":
		rate, err := strconv.Atoi(options["bytes"][0])
		s.requireNoError(err)
		c.network.BulkRates[host.name] = rate
	case "flap":
		c.network.SendDelays[host.name] = s.parseDuration(options["by"][0]) - c.network.SendDelays[host.name]
		c.AfterFunc(s.parseDuration(options["period"][0])/2, func() { s.injectFault(fault, host, options) })
	default:
		s.t.Fatalf("command %q is unknown", fault)
	}
}

func (s *scenario) startScenario(layout string) {
	s.cluster, s.sources = newCluster(s.t, s.seed), map[string]string{}
	zones := map[string]string{}
	if config := s.genesis.GetConfig(); layout != "" {
		for index, member := range config.GetOrderers() {
			member.Zone = string("aabbc"[index])
			zones[member.GetName()] = member.GetZone()
		}
		for index, member := range config.GetNodes() {
			member.Zone = string("abc"[index])
			zones[member.GetName()] = member.GetZone()
			config.Placements[index].Replicas = []string{"node-1", "node-2", "node-3"}
		}
	}
	if layout == "regions" {
		s.network.GetLinkDelay = func(from, to string) time.Duration {
			return regionRoundTrips[min(zones[from], zones[to])+max(zones[from], zones[to])] / 2
		}
	}
	s.network.Filter = func(from wire.Peer, to string, message proto.Message) bool {
		if request, _ := message.(*wire.StreamRequest); request != nil && !request.GetIsCancelled() {
			s.sources[from.Name] = to
		}
		return true
	}
	s.startChain()
	// Orderers that recover at different times each take themselves for the first candidate.
	if leader, _ := s.waitForLeader(); leader.orderer.Status().GetTerm() != 2 {
		s.t.Fatalf("seed %d: the first leader has term %d, expected 2: the votes were split", s.seed, leader.orderer.Status().GetTerm())
	}
	for leader, _ := s.waitForLeader(); leader != s.orderers[0]; leader, _ = s.waitForLeader() {
		s.restartWithDisk(leader, leader.disk.Clone())
		s.RunFor(time.Second)
	}
	s.RunFor(s.DrawDuration(10*time.Second, 11*time.Second))
	s.term = s.orderers[0].orderer.Status().GetTerm()
}

func (s *scenario) runLoad(duration time.Duration, nodes []*machine, maxLatency time.Duration) string {
	deadline, activeCount, worstLatency := s.Now()+duration, 0, time.Duration(0)
	repeatRequest := func(send func(done func(error))) {
		var sendNext func()
		sendNext = func() {
			startTime := s.Now()
			send(func(err error) {
				s.requireNoError(err)
				worstLatency = max(worstLatency, s.Now()-startTime)
				if s.Now() < deadline {
					s.AfterFunc(s.DrawDuration(0, 40*time.Millisecond), sendNext)
				} else {
					activeCount--
				}
			})
		}
		activeCount++
		sendNext()
	}
	for _, node := range nodes {
		repeatRequest(func(done func(error)) { node.client.Propose(s.buildBlock(node, validProof), done) })
		repeatRequest(func(done func(error)) {
			exposedHeight := s.exposedHeight
			node.client.ReadIndex(func(height block.Height, err error) {
				if err == nil && height < exposedHeight {
					err = fmt.Errorf("%s read height %d after height %d was exposed", node.name, height, exposedHeight)
				}
				done(err)
			})
		})
	}
	s.RunFor(duration)
	s.waitUntil("the last results", func() bool { return activeCount == 0 })
	output := s.describeLeader() + "\nsources:"
	for _, node := range nodes {
		output += " " + abbreviateName(s.sources[node.name])
	}
	if worstLatency > maxLatency {
		output += fmt.Sprintf("\nseed %d: a request took %v", s.seed, worstLatency)
	}
	return output
}

func (s *scenario) describeLeader() string {
	previousTerm, leader := s.term, ""
	for _, host := range s.orderers {
		if host.orderer != nil && host.orderer.Status().GetRole() == "leader" && host.orderer.Status().GetTerm() >= s.term {
			s.term, leader = host.orderer.Status().GetTerm(), abbreviateName(host.name)
		}
	}
	return fmt.Sprintf("leader: %s, elections: %d", cmp.Or(leader, "none"), s.term-previousTerm)
}
