package main

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
)

// formatMachines returns, for each role, the shares of its cores' time. "Other" is the kernel's and other processes' work.
func formatMachines(samples []*sample) string {
	byRole := map[string][]*sample{}
	for _, s := range samples {
		byRole[s.Role] = append(byRole[s.Role], s)
	}
	var table strings.Builder
	table.WriteString("| Role | Cores | User | System | Other | Disk wait | Stolen | Idle | Run queue wait | Disk busy | MB/s sent | Busiest machine |\n")
	table.WriteString(strings.Repeat("| --- ", 12) + "|\n")
	for _, role := range slices.Sorted(maps.Keys(byRole)) {
		sums, coreCount, coreSeconds := map[string]float64{}, 0, 0.0
		for _, s := range byRole[role] {
			coreCount, coreSeconds = coreCount+s.CoreCount, coreSeconds+s.getCoreSeconds()
			for name, value := range s.Counters {
				sums[name] += value
			}
		}
		sums["other"] = sums["busy"] - sums["user"] - sums["system"]
		fmt.Fprintf(&table, "| %s | %d |", role, coreCount)
		for _, name := range []string{"user", "system", "other", "iowait", "steal", "idle", "run_queue"} {
			fmt.Fprintf(&table, " %.1f%% |", 100*sums[name]/coreSeconds)
		}
		busiest := slices.MaxFunc(byRole[role], func(a, b *sample) int { return cmp.Compare(a.getBusyShare(), b.getBusyShare()) })
		fmt.Fprintf(&table, " %.1f%% | %.1f | %s, %.0f%% |\n", 100*sums["disk_busy"]/sums["elapsed"], sums["sent_bytes"]/sums["elapsed"]/1e6,
			busiest.name, 100*busiest.getBusyShare())
	}
	return table.String()
}

func (s *sample) getCoreSeconds() float64 { return s.Counters["elapsed"] * float64(s.CoreCount) }

func (s *sample) getBusyShare() float64 { return s.Counters["busy"] / s.getCoreSeconds() }

// formatPhases returns the quantiles of each histogram over all machines, and the distribution of the machines' own p99.
func formatPhases(samples []*sample) string {
	byPhase := map[string][]*sample{}
	for _, s := range samples {
		for phase, buckets := range s.Histograms {
			if buckets.getCount() > 0 {
				byPhase[phase] = append(byPhase[phase], s)
			}
		}
	}
	var table strings.Builder
	table.WriteString("| Phase, in ms | Count | p50 | p90 | p99 | p99 of the median machine | Of the 90th percentile | Of the last | The last |\n")
	table.WriteString(strings.Repeat("| --- ", 9) + "|\n")
	for _, phase := range slices.Sorted(maps.Keys(byPhase)) {
		machines := byPhase[phase]
		getP99 := func(s *sample) float64 { return s.Histograms[phase].getQuantile(0.99) }
		slices.SortFunc(machines, func(a, b *sample) int { return cmp.Compare(getP99(a), getP99(b)) })
		var total histogram
		for _, s := range machines {
			total = total.add(s.Histograms[phase], 1)
		}
		fmt.Fprintf(&table, "| %s | %.0f |", phase, total.getCount())
		for _, quantile := range []float64{0.5, 0.9, 0.99} {
			fmt.Fprintf(&table, " %.1f |", 1e3*total.getQuantile(quantile))
		}
		for _, quantile := range []float64{0.5, 0.9, 1} {
			fmt.Fprintf(&table, " %.1f |", 1e3*getP99(machines[int(math.Ceil(quantile*float64(len(machines))))-1]))
		}
		fmt.Fprintf(&table, " %s |\n", machines[len(machines)-1].name)
	}
	return table.String()
}
