// Command breakdown shows where the time of a load goes. Start it on each machine, beside the load:
//
//	breakdown -role node -pid PID -metrics http://127.0.0.1:7421/metrics -start TIME -duration 30s > node-1.json
//
// Given those files as arguments, it prints their tables in Markdown.
package main

import (
	"encoding/json"
	"errors"
	"flag"
	"log"
	"os"
	"path/filepath"
	"strings"
	"time"
)

func main() {
	role := flag.String("role", "", "the machine's role, by which the tables group it")
	pid := flag.Int("pid", 0, "the process to measure")
	metricsURL := flag.String("metrics", "", "the `URL` of its metrics, if it has any")
	var startTime time.Time
	flag.TextVar(&startTime, "start", time.Now(), "the RFC 3339 `time` at which the measurement starts")
	duration := flag.Duration("duration", 30*time.Second, "the length of the measurement")
	flag.Parse()
	var err error
	if flag.NArg() > 0 {
		err = mergeFiles(flag.Args())
	} else {
		err = measureMachine(*role, *pid, *metricsURL, startTime, *duration)
	}
	if err != nil {
		log.Fatal(err)
	}
}

func measureMachine(role string, pid int, metricsURL string, startTime time.Time, duration time.Duration) error {
	if role == "" || pid <= 0 || duration <= 0 {
		return errors.New("a measurement needs -role, -pid and a positive -duration")
	}
	time.Sleep(time.Until(startTime))
	first, err := readSample(pid, metricsURL)
	if err != nil {
		return err
	}
	time.Sleep(time.Until(startTime.Add(duration)))
	last, err := readSample(pid, metricsURL)
	if err != nil {
		return err
	}
	last.subtract(first)
	last.Role = role
	return json.NewEncoder(os.Stdout).Encode(last)
}

func mergeFiles(paths []string) error {
	samples := make([]*sample, len(paths))
	for index, path := range paths {
		encoded, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		samples[index] = &sample{name: strings.TrimSuffix(filepath.Base(path), ".json")}
		if err := json.Unmarshal(encoded, samples[index]); err != nil {
			return &os.PathError{Op: "decode", Path: path, Err: err}
		}
	}
	_, err := os.Stdout.WriteString(formatMachines(samples) + "\n" + formatPhases(samples))
	return err
}
