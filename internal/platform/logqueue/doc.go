// Package logqueue keeps a slow, full or closed log output from delaying the process that logs.
//
// A full queue drops its oldest lines. pollard_log_lost_lines_total counts those and the failed writes, and the log marks
// the gap. An exit waits up to 2 s for the queue. Only the trace of a panic bypasses it, and on Linux that is discarded
// once the output has taken nothing for 1 s.
package logqueue
