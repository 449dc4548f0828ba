package main

import (
	"context"
	"io"
	"log/slog"
	"os/signal"
	"syscall"
	"time"

	"google.golang.org/grpc/grpclog"

	"github.com/pollard-pay/pollard/internal/platform/logqueue"
)

// flushTimeout bounds the delay of an exit by an output that nobody reads.
const flushTimeout = 2 * time.Second

// queueOutputs makes a command that runs servers independent of the readers of its standard output and standard error.
// It returns the queue of standard error.
func queueOutputs() *logqueue.Writer {
	signal.Ignore(syscall.SIGPIPE)
	logqueue.LimitRuntimeWrites()
	standardError := logqueue.NewWriter(rootCommand.ErrOrStderr())
	rootCommand.SetErr(standardError)
	rootCommand.SetOut(logqueue.NewWriter(rootCommand.OutOrStdout()))
	return standardError
}

// flushOutputs waits for the queues of queueOutputs, if it was called.
func flushOutputs() {
	ctx, cancel := context.WithTimeout(context.Background(), flushTimeout)
	defer cancel()
	for _, output := range []io.Writer{rootCommand.OutOrStdout(), rootCommand.ErrOrStderr()} {
		if queue, isQueue := output.(*logqueue.Writer); isQueue {
			queue.Flush(ctx)
		}
	}
}

// installLogger returns a logger to output. It replaces the loggers with which libraries write to standard error directly.
func installLogger(output io.Writer, level slog.Level) *slog.Logger {
	logger := slog.New(slog.NewTextHandler(output, &slog.HandlerOptions{Level: level}))
	slog.SetDefault(logger) // This also redirects package log.
	grpclog.SetLoggerV2(grpclog.NewLoggerV2(io.Discard, io.Discard, slog.NewLogLogger(logger.Handler(), slog.LevelError).Writer()))
	return logger
}
