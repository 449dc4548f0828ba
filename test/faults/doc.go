// Package faults injects faults into real processes while package history records and checks what clients
// see. It needs Linux, and no privileges.
//
//	go test ./test/faults                      # the quick scenarios
//	go test ./test/faults -all -timeout 60m    # all scenarios and the planted bugs
//
// With -artifacts, a failed scenario keeps its record and the processes' logs.
package faults
