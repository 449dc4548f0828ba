package faults

import (
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/encoding/protojson"

	api "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/cluster/config"
	"github.com/pollard-pay/pollard/internal/cluster/launcher"
	"github.com/pollard-pay/pollard/internal/tools/loadgen"
	"github.com/pollard-pay/pollard/test/harness"
	"github.com/pollard-pay/pollard/test/harness/testproof"
)

var (
	regionRate      = flag.Int("region-rate", 3000, "in BenchmarkRegions, the payments a second of all callers, who also read twice for each")
	regionShards    = flag.Int("region-shards", 12, "in BenchmarkRegions, the number of shards")
	regionAccounts  = flag.Int("region-accounts", 120_000, "in BenchmarkRegions, the number of accounts")
	faultPhase      = flag.Duration("fault-phase", 8*time.Second, "in BenchmarkRegions, the duration of a fault")
	returnPhase     = flag.Duration("return-phase", 12*time.Second, "in BenchmarkRegions, the duration of the load after a fault")
	regionNodes     = flag.Int("region-nodes", 2, "in BenchmarkRegions, the nodes of each region")
	regionWorkers   = flag.Int("region-workers", 8, "in BenchmarkRegions, the sleeping prover workers of each region")
	regionProofTime = flag.Duration("region-proof-time", 200*time.Millisecond, "in BenchmarkRegions, the time for which a prover sleeps")
	regionNodeCores = flag.Int("region-node-cores", 0, "in BenchmarkRegions, the number of cores to which each node is bound, or 0")
	leaderZone      = flag.String("leader-zone", "", "in BenchmarkRegions, the argument of `pollard cluster set-leader-zone`")
	generatorFlags  = flag.String("generator-flags", "", "in BenchmarkRegions, further flags of `pollard bench`")
	routeFlags      = flag.String("route-flags", "", "in BenchmarkRegions, flags of `ip route` for the links, such as initcwnd")
	kernelSettings  = flag.String("sysctl", "", "in BenchmarkRegions, a `file` of kernel settings for each region")
)

// regionRoundTrips are the distances between the regions a, b and c, and d, which has only callers and is beside a.
var regionRoundTrips = [][]time.Duration{
	{0, 30 * time.Millisecond, 60 * time.Millisecond, 0},
	{30 * time.Millisecond, 0, 70 * time.Millisecond, 30 * time.Millisecond},
	{60 * time.Millisecond, 70 * time.Millisecond, 0, 60 * time.Millisecond},
	{0, 30 * time.Millisecond, 60 * time.Millisecond, 0},
}

// regionCount excludes d.
const regionCount = 3

// The load of BenchmarkRegions begins with these phases, of which the first is not measured.
const (
	warmupPhase, normalPhase = 4 * time.Second, 4 * time.Second
	// generatorStartDelay lets all generators read their opening balances.
	generatorStartDelay = 3 * time.Second
)

// regionalCluster has 5 orderers, and nodes and a sleeping prover in each of three regions.
type regionalCluster struct {
	*harness.Cluster
	b       *testing.B
	binary  string
	regions []*region
	// callerRegion is d.
	callerRegion *region
	// locations has the region of each process.
	locations map[string]*region
}

// BenchmarkRegions measures the latencies of callers in three regions, through each fault and its end. It needs root.
//
//	go test ./test/faults -run NONE -bench Regions -benchtime 1x -v
func BenchmarkRegions(b *testing.B) {
	b.Run("no fault", func(b *testing.B) {
		c := startRegionalCluster(b)
		c.measureFault(c.regions, func() func() { return func() {} })
	})
	b.Run("step in load", func(b *testing.B) { startRegionalCluster(b).measureSteps() })
	for _, fault := range []struct {
		name        string
		findProcess func(*api.GetStatusResponse) string
	}{
		{"node paused", func(status *api.GetStatusResponse) string { return status.Shards[0].Leader }},
		{"only orderer of c paused", func(*api.GetStatusResponse) string { return "orderer-3" }},
		{"ordering leader paused", (*api.GetStatusResponse).GetOrderingLeader},
	} {
		b.Run(fault.name, func(b *testing.B) {
			c := startRegionalCluster(b)
			process := c.GetProcess(fault.findProcess(c.getStatus()))
			c.measureFault(c.regions, func() func() {
				process.Pause(b)
				return func() { process.Resume(b) }
			})
		})
	}
	for _, name := range []string{"node restarted", "node emptied"} {
		b.Run(name, func(b *testing.B) {
			c := startRegionalCluster(b)
			process := c.GetProcess(fmt.Sprint("node-", len(c.regions)**regionNodes))
			c.measureFault(c.regions[:len(c.regions)-1], func() func() {
				process.Kill(b)
				if name == "node emptied" {
					process.EraseData(b)
				}
				return func() { harness.RequireNoError(b, c.startProcess(process)) }
			})
		})
	}
	b.Run("region a cut off from its callers", func(b *testing.B) {
		c := startRegionalCluster(b)
		c.measureFault([]*region{c.callerRegion, c.regions[1], c.regions[2]}, c.regions[0].cutOff)
	})
	for index := range regionCount {
		b.Run(fmt.Sprintf("region %c cut off", 'a'+index), func(b *testing.B) {
			c := startRegionalCluster(b)
			c.measureFault(slices.Delete(slices.Clone(c.regions), index, index+1), c.regions[index].cutOff)
		})
	}
}

// BenchmarkRegionsLink measures one TCP connection between the two most distant regions: the time for its first 4 MB, as
// after an election, and then its throughput.
func BenchmarkRegionsLink(b *testing.B) {
	regions := startConfiguredRegions(b)
	var listener net.Listener
	var sender net.Conn
	harness.RequireNoError(b, regions[2].runInside(func() (err error) {
		listener, err = net.Listen("tcp", regions[2].address+":0")
		return err
	}))
	defer listener.Close()
	harness.RequireNoError(b, regions[1].runInside(func() (err error) {
		sender, err = net.Dial("tcp", listener.Addr().String())
		return err
	}))
	defer sender.Close()
	receiver, err := listener.Accept()
	harness.RequireNoError(b, err)
	defer receiver.Close()
	measureTransfer := func(byteCount int) time.Duration {
		startTime := time.Now()
		go sender.Write(make([]byte, byteCount)) //nolint:errcheck // The receiver reports an error.
		_, err := io.CopyN(io.Discard, receiver, int64(byteCount))
		harness.RequireNoError(b, err)
		return time.Since(startTime)
	}
	b.ReportMetric(measureTransfer(4e6).Seconds()*1000, "first-4MB-ms")
	b.ReportMetric(300/measureTransfer(300e6).Seconds(), "MB/s")
	time.Sleep(2 * time.Second)
	b.ReportMetric(measureTransfer(4e6).Seconds()*1000, "4MB-after-a-pause-ms")
	b.ReportMetric(0, "ns/op")
}

func startConfiguredRegions(b *testing.B) []*region {
	regions := startRegions(b, regionRoundTrips)
	for _, location := range regions {
		_, err := location.runCommand("ip", strings.Fields(fmt.Sprintf("route replace 198.18.0.0/16 dev %s %s", tunnelName, *routeFlags))...)
		if err == nil && *kernelSettings != "" {
			_, err = location.runCommand("sysctl", "--load="+*kernelSettings)
		}
		harness.RequireNoError(b, err)
	}
	return regions
}

func startRegionalCluster(b *testing.B) *regionalCluster {
	c := &regionalCluster{Cluster: &harness.Cluster{Directory: b.TempDir()}, b: b, binary: harness.GetBinary(b)}
	regions := startConfiguredRegions(b)
	c.regions, c.callerRegion = regions[:regionCount], regions[regionCount]
	topology, locations := map[string][]map[string]any{}, map[string]*region{}
	c.locations = locations
	addProcess := func(role string, location *region) map[string]any {
		name := fmt.Sprint(role, "-", len(topology[role+"s"])+1)
		fields := map[string]any{"name": name, "host": location.address, "zone": location.name, "port": 7400 + 10*len(locations)}
		topology[role+"s"], locations[name] = append(topology[role+"s"], fields), location
		return fields
	}
	for index := range ordererCount {
		addProcess("orderer", c.regions[index%len(c.regions)])
	}
	for _, location := range c.regions {
		for range *regionNodes {
			addProcess("node", location)
		}
		addProcess("prover", location)["workers"] = *regionWorkers
	}
	content, err := json.Marshal(topology)
	harness.RequireNoError(b, err)
	topologyPath := filepath.Join(b.TempDir(), "topology.yaml")
	harness.RequireNoError(b, os.WriteFile(topologyPath, content, 0o600))
	b.Setenv(testproof.SleepVariable, "1")
	harness.RunCommand(b, "init", "--topology", topologyPath, "--cluster-dir", c.Directory,
		fmt.Sprint("--accounts=", *regionAccounts), fmt.Sprint("--shards=", *regionShards), fmt.Sprint("--proof-time=", *regionProofTime)).RequireSuccess(b)

	directory, err := config.Open(c.Directory)
	harness.RequireNoError(b, err)
	for _, member := range directory.Processes {
		process := &harness.Process{ProcessRecord: launcher.NewProcessRecord(directory, member, launcher.Options{Executable: c.binary})}
		harness.RequireNoError(b, c.startProcess(process))
		b.Cleanup(func() { process.Kill(b) })
		c.Processes = append(c.Processes, process)
	}
	b.Cleanup(func() {
		harness.RequireNoError(b, os.CopyFS(b.ArtifactDir(), os.DirFS(filepath.Join(c.Directory, "logs"))))
	})
	c.getStatus()
	if *leaderZone != "" {
		_, err := c.runClient(c.regions[0], "cluster", "set-leader-zone", *leaderZone)
		harness.RequireNoError(b, err)
	}
	c.waitForStableLeaders()
	return c
}

// startProcess starts process in its region and, with regionNodeCores, a node on its own range of the cores.
func (c *regionalCluster) startProcess(process *harness.Process) error {
	return process.StartFromThread(func() error {
		var nodeNumber int
		if _, err := fmt.Sscanf(process.Name, "node-%d", &nodeNumber); err == nil && *regionNodeCores > 0 {
			if err := bindThread((nodeNumber-1)**regionNodeCores, *regionNodeCores); err != nil {
				return fmt.Errorf("bind %s to %d cores: %w", process.Name, *regionNodeCores, err)
			}
		}
		return c.locations[process.Name].enterNamespace()
	})
}

// bindThread restricts the calling thread to coreCount of the cores that it may use, from the one at firstIndex.
func bindThread(firstIndex, coreCount int) error {
	var allowed, bound unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return err
	}
	for core, index := 0, 0; index < min(firstIndex+coreCount, allowed.Count()); core++ {
		if allowed.IsSet(core) {
			if index >= firstIndex {
				bound.Set(core)
			}
			index++
		}
	}
	return unix.SchedSetaffinity(0, &bound)
}

func (c *regionalCluster) runClient(location *region, arguments ...string) ([]byte, error) {
	return location.runCommand(c.binary, append(arguments, "--client-config", c.GetClientConfigPath())...)
}

// getStatus waits until the status has no problem.
func (c *regionalCluster) getStatus() *api.GetStatusResponse {
	status := new(api.GetStatusResponse)
	harness.WaitUntil(c.b, func() error {
		output, err := c.runClient(c.regions[0], "status", "--json")
		if err != nil {
			return fmt.Errorf("%w\n%s", err, output)
		}
		return protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(output, status)
	})
	return status
}

// countLeaderChanges returns the sum of the shards' epochs, and the ordering term.
func countLeaderChanges(status *api.GetStatusResponse) (epochCount, termCount uint64) {
	for _, shard := range status.Shards {
		epochCount += shard.Epoch
	}
	for _, orderer := range status.Orderers {
		termCount = max(termCount, orderer.Term)
	}
	return epochCount, termCount
}

// waitForStableLeaders outlasts the 5 s after which a shard returns to its preferred leader.
func (c *regionalCluster) waitForStableLeaders() {
	for previous := uint64(0); ; time.Sleep(6 * time.Second) {
		epochCount, termCount := countLeaderChanges(c.getStatus())
		if epochCount+termCount == previous {
			return
		}
		previous = epochCount + termCount
	}
}

// regionalLoad is one generator in each of regions, which together offer rate.
type regionalLoad struct {
	regions []*region
	rate    int
	// The generators have the accounts of one of loadCount loads.
	loadIndex, loadCount int
	startTime            time.Time
	warmup, duration     time.Duration
}

func computeStartTime() time.Time {
	return time.Now().Add(generatorStartDelay).Truncate(time.Second).Add(time.Second)
}

// startLoad returns a function that waits for the end of load, and reports its latencies under name.
func (c *regionalCluster) startLoad(name string, load regionalLoad) (finish func()) {
	reports := make([]loadgen.Report, len(load.regions))
	var generators errgroup.Group
	for index, location := range load.regions {
		rate := load.rate / len(load.regions)
		arguments := strings.Fields(fmt.Sprintf(
			"bench --json --retry-refusals --cross-shard 0.96 --skew 0.99 --skew-per-shard --batch-size 50 --batch-interval 5ms --rate %d --read-rate %d "+
				"--partition %d --partition-count %d --start-at %s --warmup %s --duration %s %s",
			rate, 2*rate, load.loadIndex*len(load.regions)+index, load.loadCount*len(load.regions), load.startTime.Format(time.RFC3339), load.warmup, load.duration, *generatorFlags))
		generators.Go(func() error {
			output, err := c.runClient(location, arguments...)
			if err != nil {
				return fmt.Errorf("%w\n%s", err, output)
			}
			return json.Unmarshal(output, &reports[index])
		})
	}
	return func() {
		harness.RequireNoError(c.b, generators.Wait())
		c.b.Logf("the load began at %s", load.startTime.Format(time.TimeOnly))
		for index, report := range reports {
			c.reportLatencies(name+load.regions[index].name, &report)
		}
	}
}

// measureSteps raises the load tenfold twice, each time with new generators. Only the first step finds the servers cold.
func (c *regionalCluster) measureSteps() {
	const stepCount, stepPhase = 2, 8 * time.Second
	base := regionalLoad{regions: c.regions, rate: *regionRate / 10, loadCount: stepCount + 1, startTime: computeStartTime(), duration: stepCount * (normalPhase + stepPhase)}
	finishes := []func(){c.startLoad("base-", base)}
	for index := range stepCount {
		step := base
		step.rate, step.loadIndex, step.duration = *regionRate-base.rate, index+1, stepPhase
		step.startTime = base.startTime.Add(normalPhase + time.Duration(index)*(normalPhase+stepPhase))
		time.Sleep(time.Until(step.startTime.Add(-generatorStartDelay)))
		finishes = append(finishes, c.startLoad(fmt.Sprint("step-", index+1, "-"), step))
	}
	for _, finish := range finishes {
		finish()
	}
	c.b.ReportMetric(0, "ns/op")
}

// measureFault divides the load among callerRegions. startFault returns the function that ends the fault.
func (c *regionalCluster) measureFault(callerRegions []*region, startFault func() func()) {
	before, startTime := c.getStatus(), computeStartTime()
	finishLoad := c.startLoad("", regionalLoad{
		regions: callerRegions, rate: *regionRate, loadCount: 1, startTime: startTime, warmup: warmupPhase, duration: normalPhase + *faultPhase + *returnPhase,
	})
	time.Sleep(time.Until(startTime.Add(warmupPhase + normalPhase)))
	endFault := startFault()
	time.Sleep(*faultPhase)
	endFault()
	finishLoad()

	after := c.getStatus()
	epochsBefore, termsBefore := countLeaderChanges(before)
	epochsAfter, termsAfter := countLeaderChanges(after)
	c.b.Logf("%d shard leader changes and %d ordering terms; %s led before and %s after", epochsAfter-epochsBefore, termsAfter-termsBefore, before.OrderingLeader, after.OrderingLeader)
	c.b.ReportMetric(0, "ns/op")
}

func (c *regionalCluster) reportLatencies(regionName string, report *loadgen.Report) {
	var latencies []int
	for _, interval := range report.Timeline {
		latencies = append(latencies, int(interval.FinalP99))
	}
	c.b.Logf("callers in %s: final p50 %.0f and p99 %.0f ms; balance %.0f and %.0f; receipt %.0f and %.0f; %d refused, %d dropped, %d unknown, %d failed reads, %d refused reads; schedule lag p99 %.0f ms; final p99 of each second %v",
		regionName, report.FinalP50, report.FinalP99, report.BalanceReadP50, report.BalanceReadP99, report.ReceiptReadP50, report.ReceiptReadP99,
		report.Refused, report.Dropped, report.Unknown, report.FailedReadCount, report.RefusedReadCount, report.ScheduleLagP99, latencies)
	c.b.ReportMetric(report.WorstWindowP99, regionName+"-worst-second-ms")
	c.b.ReportMetric(max(report.BalanceReadP99, report.ReceiptReadP99), regionName+"-read-p99-ms")
}
