package cpumeter

import (
	"math"
	"testing"
	"testing/fstest"
	"time"
)

func newFiles(contents map[string]string) fstest.MapFS {
	files := fstest.MapFS{}
	for name, content := range contents {
		files[name] = &fstest.MapFile{Data: []byte(content)}
	}
	return files
}

func TestSpareCoresReflectEachKindOfShortage(t *testing.T) {
	const second = time.Second
	// Each case is one second of a process that uses 1 of its 4 cores.
	for name, test := range map[string]struct {
		limitCores              float64
		cores                   coreTimes
		threads                 threadTimes
		spareCores, deniedCores float64
	}{
		"idle cores":               {4, coreTimes{busy: second, idle: 3 * second}, threadTimes{}, 3, 0},
		"no statistics":            {4, coreTimes{}, threadTimes{}, 3, 0},
		"a quota":                  {1.5, coreTimes{busy: second, idle: 3 * second}, threadTimes{}, 0.5, 0},
		"busy loops":               {4, coreTimes{busy: 4 * second}, threadTimes{running: second, waiting: 3 * second}, 0, 3},
		"work of a lower priority": {4, coreTimes{busy: 4 * second}, threadTimes{running: second}, 3, 0},
		"a host that steals half":  {4, coreTimes{busy: second, idle: 2 * second, stolen: second}, threadTimes{}, 1, 1},
	} {
		start := totals{cores: coreTimes{count: 4}, threads: threadTimes{running: second}}
		end := totals{time: start.time.Add(second), processTime: second, cores: test.cores, threads: test.threads}
		end.cores.count, end.threads.running = 4, end.threads.running+second
		expected := Usage{UsedCores: 1, SpareCores: test.spareCores, DeniedCores: test.deniedCores}
		if actual, _ := computeUsage(start, end, test.limitCores); actual != expected {
			t.Errorf("%s: the usage is %+v, expected %+v", name, actual, expected)
		}
	}
}

func TestTimesAreSummedOverAllowedCoresAndAllThreads(t *testing.T) {
	root := newFiles(map[string]string{
		"proc/stat":                  "cpu  9 9 9 9 9 9 9 9 0 0\ncpu0 9 9 9 9 9 9 9 9 0 0\ncpu1 1 2 3 40 50 6 7 8 0 0\ncpu2 1 0 0 10 0 0 0 2 0 0\nintr 1 2\n",
		"proc/self/task/7/schedstat": "100 20 3\n",
		"proc/self/task/8/schedstat": "200 40 3\n",
	})
	expected := coreTimes{count: 2, busy: 20 * clockTick, idle: 100 * clockTick, stolen: 10 * clockTick}
	if actual := readCoreTimes(root, map[int]bool{1: true, 2: true}); actual != expected {
		t.Errorf("the cores' times are %+v, expected %+v", actual, expected)
	}
	if actual, expected := readThreadTimes(root), (threadTimes{running: 300, waiting: 60}); actual != expected {
		t.Errorf("the threads' times are %+v, expected %+v", actual, expected)
	}
}

func TestQuotaIsTheLowestOfTheCgroupAndItsAncestors(t *testing.T) {
	for name, test := range map[string]struct {
		files    map[string]string
		expected float64
	}{
		"no cgroup": {nil, math.Inf(1)},
		"version 2": {map[string]string{
			"proc/self/cgroup":               "0::/pod/node\n",
			"sys/fs/cgroup/pod/node/cpu.max": "max 100000\n",
			"sys/fs/cgroup/pod/cpu.max":      "150000 100000\n",
		}, 1.5},
		"version 1 in a container": {map[string]string{
			"proc/self/cgroup":                    "5:cpuset:/other\n4:cpu,cpuacct:/docker/1\n",
			"sys/fs/cgroup/cpu/cpu.cfs_quota_us":  "50000\n",
			"sys/fs/cgroup/cpu/cpu.cfs_period_us": "100000\n",
		}, 0.5},
	} {
		if actual := readQuotaCores(newFiles(test.files)); actual != test.expected {
			t.Errorf("%s: the quota is %v cores, expected %v", name, actual, test.expected)
		}
	}
}
