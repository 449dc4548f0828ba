package harness

import (
	"fmt"
	"os"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// heightProbeTime separates the two readings of the chain's height, and limits each of them.
const heightProbeTime = 3 * time.Second

var (
	heightPattern      = regexp.MustCompile(`(?m)^pollard_orderer_height (\S+)`)
	electionPattern    = regexp.MustCompile(`(?m)^time=(\S+) .*msg="ordering leader elected" leader=\S+ (term=\d+)`)
	shardLeaderPattern = regexp.MustCompile(`(?m)^time=(\S+) .*msg=leading (shard=\d+ epoch=\d+)`)
)

// describeChain tells a slow cluster from a stalled one, if it is under load.
func (c *Cluster) describeChain() string {
	before, firstAnswerCount := c.fetchHeight()
	time.Sleep(heightProbeTime)
	after, answerCount := c.fetchHeight()
	trend := "advanced"
	if firstAnswerCount == 0 || answerCount == 0 {
		trend = "was not reported"
	} else if after <= before {
		trend = "did not advance (idle or stalled)"
	}
	return fmt.Sprintf("chain: the height %s in the next %s, from %d to %d; %d of %d orderers answered",
		trend, heightProbeTime, before, after, answerCount, len(c.ListProcesses(wire.RoleOrderer)))
}

// fetchHeight returns the greatest height that an orderer reports.
func (c *Cluster) fetchHeight() (height uint64, answerCount int) {
	var mutex sync.Mutex
	var group sync.WaitGroup
	for _, orderer := range c.ListProcesses(wire.RoleOrderer) {
		group.Go(func() {
			page, _ := orderer.fetchPage("/metrics", heightProbeTime) // An orderer that is down is not counted.
			if match := heightPattern.FindStringSubmatch(page); match != nil {
				value, _ := strconv.ParseFloat(match[1], 64)
				mutex.Lock()
				defer mutex.Unlock()
				height, answerCount = max(height, uint64(value)), answerCount+1
			}
		})
	}
	group.Wait()
	return height, answerCount
}

func describeLeaderChanges(logs string) string {
	return fmt.Sprintf("leaders: %s; %s; %s", describeEvents(logs, electionPattern, "ordering terms"),
		describeEvents(logs, shardLeaderPattern, "shard epochs"), describeEvents(logs, timeoutPattern, "heartbeat timeouts"))
}

// describeEvents counts the matches of pattern that differ in its last group. Its first group is the time.
func describeEvents(logs string, pattern *regexp.Regexp, name string) string {
	times, keys := listLogTimes(logs, pattern), map[string]bool{}
	if len(times) == 0 {
		return "0 " + name
	}
	for _, match := range pattern.FindAllStringSubmatch(logs, -1) {
		keys[match[len(match)-1]] = true
	}
	return fmt.Sprintf("%d %s, the last at %s", len(keys), name, slices.MaxFunc(times, time.Time.Compare).UTC().Format(time.TimeOnly))
}

// initialCPUTimes is the baseline for the share of the CPU time that the host has withheld.
var initialCPUTimes = readCPUTimes()

func readCPUTimes() (times procfs.CPUStat) {
	if proc, err := procfs.NewDefaultFS(); err == nil {
		stat, _ := proc.Stat() // Zero times report no stolen share.
		times = stat.CPUTotal
	}
	return times
}

func sumCPUTimes(times procfs.CPUStat) float64 {
	return times.User + times.Nice + times.System + times.Idle + times.Iowait + times.IRQ + times.SoftIRQ + times.Steal
}

// describeMachine leaves out what the system does not report.
func describeMachine() string {
	times := readCPUTimes()
	readings := []string{fmt.Sprintf("%d cores, %.0f%% stolen", runtime.GOMAXPROCS(0), 100*(times.Steal-initialCPUTimes.Steal)/max(1, sumCPUTimes(times)-sumCPUTimes(initialCPUTimes)))}
	if proc, err := procfs.NewDefaultFS(); err == nil {
		if load, err := proc.LoadAvg(); err == nil {
			readings = append(readings, fmt.Sprintf("load %.0f", load.Load1))
		}
		for _, resource := range []string{"cpu", "memory", "io"} {
			if pressure, err := proc.PSIStatsForResource(resource); err == nil && pressure.Some != nil {
				readings = append(readings, fmt.Sprintf("%s pressure %.0f%%", resource, pressure.Some.Avg60))
			}
		}
		if memory, err := proc.Meminfo(); err == nil && memory.MemAvailableBytes != nil {
			readings = append(readings, fmt.Sprintf("%d MiB of memory free", *memory.MemAvailableBytes>>20))
		}
	}
	if disk := new(syscall.Statfs_t); syscall.Statfs(os.TempDir(), disk) == nil {
		readings = append(readings, fmt.Sprintf("%d MiB of disk free", disk.Bavail*uint64(disk.Bsize)>>20))
	}
	return "machine: " + strings.Join(readings, ", ")
}
