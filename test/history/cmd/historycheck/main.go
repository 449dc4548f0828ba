// Command historycheck runs the workload of package history against a cluster and checks its record. It exits
// with 0 if every rule holds, 1 after a violation, and 2 if it could not complete the record.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/pollard-pay/pollard/test/history"
)

var (
	configPath     = flag.String("client-config", "client.json", "the cluster's client.json, with an admin token")
	duration       = flag.Duration("duration", time.Minute, "duration of the workload; SIGINT or SIGTERM ends it earlier")
	healTimeout    = flag.Duration("heal-timeout", 3*time.Minute, "timeout for the preparation, and for the reads after the workload")
	fundingAccount = flag.Uint64("funding-account", 1, "the account that pays 100 to each of the workload's new accounts, once")
	recordPath     = flag.String("record", "history.json.gz", "the file for the record")
	isCheckOnly    = flag.Bool("check-only", false, "check an existing record and call no cluster")
)

func main() {
	flag.Parse()
	record, err := obtainRecord()
	exitCode := 0
	if record != nil {
		verdict := history.Check(record)
		fmt.Print(verdict)
		if len(verdict.Violations) > 0 {
			exitCode = 1
		}
	}
	if err != nil {
		fmt.Println("INCOMPLETE:", err)
		exitCode = 2
	}
	os.Exit(exitCode)
}

func obtainRecord() (*history.Record, error) {
	if *isCheckOnly {
		return history.LoadRecord(*recordPath)
	}
	config, err := history.LoadConfig(*configPath)
	if err != nil {
		return nil, err
	}
	startContext, cancelStart := context.WithTimeout(context.Background(), *healTimeout)
	defer cancelStart()
	workload, err := history.Start(startContext, config, *fundingAccount)
	if err != nil {
		return nil, err
	}
	interrupted, stopSignals := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	fmt.Println("The accounts are funded; recording for", *duration)
	select {
	case <-interrupted.Done():
	case <-time.After(*duration):
	}
	stopSignals()
	finishContext, cancelFinish := context.WithTimeout(context.Background(), *healTimeout)
	defer cancelFinish()
	record, err := workload.Finish(finishContext)
	return record, errors.Join(err, record.Save(*recordPath))
}
