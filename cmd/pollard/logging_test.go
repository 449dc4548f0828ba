package main

import (
	"log"
	"log/slog"
	"os"
	"strings"
	"testing"

	"google.golang.org/grpc/grpclog"
)

func TestLibrariesWriteToTheInstalledLogger(t *testing.T) {
	var output strings.Builder
	installLogger(&output, slog.LevelInfo)
	defer installLogger(os.Stderr, slog.LevelInfo)
	log.Print("library message")
	slog.Warn("library message")
	grpclog.Error("library message")
	if count := strings.Count(output.String(), "library message"); count != 3 {
		t.Errorf("the output has %d messages, expected 3:\n%s", count, &output)
	}
}
