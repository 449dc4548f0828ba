package kafka_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"

	"github.com/pollard-pay/pollard/internal/tools/sink"
	"github.com/pollard-pay/pollard/internal/tools/sink/kafka"
	"github.com/pollard-pay/pollard/internal/tools/sink/sinktest"
)

const checkpointTopic = sinktest.Topic + kafka.CheckpointSuffix

func TestDestinationKeepsItsContract(t *testing.T) {
	t.Parallel()
	sinktest.CheckDestination(t, sinktest.StartKafka(t))
}

func TestOpenAbortsAnUndecidedTransaction(t *testing.T) {
	t.Parallel()
	server := sinktest.StartKafka(t)
	session, _ := sinktest.OpenSession(t, server.NewDestination(t))
	sinktest.RequireNoError(t, session.Commit(t.Context(), sinktest.NewTransaction()))
	server.Fault(kfake.Fault{Keys: []kmsg.Key{kmsg.EndTxn}, Err: kerr.UnknownServerError})
	events := sinktest.NewPayments(1, 100)
	if err := session.Commit(t.Context(), sinktest.NewTransaction(events...)); err == nil {
		t.Fatal("the commit has succeeded despite the fault")
	}
	session, checkpoint := sinktest.OpenSession(t, server.NewDestination(t))
	if checkpoint.Height != 0 {
		t.Fatalf("the checkpoint has height %d, expected 0", checkpoint.Height)
	}
	sinktest.RequireNoError(t, session.Commit(t.Context(), sinktest.NewTransaction(events...)))
	sinktest.RequireNoError(t, server.CompareEvents(t.Context(), events))
}

// Before Kafka 4, a request to commit names only the producer's epoch, which all transactions of a session share.
func TestDelayedCommitRequestCannotCommitTheNextTransaction(t *testing.T) {
	t.Parallel()
	server, events := sinktest.StartKafka(t, kfake.MaxVersions(kversion.V3_7_0())), slices.Concat(sinktest.NewPayments(1, 100), sinktest.NewPayments(2, 100))
	session, _ := sinktest.OpenSession(t, server.NewDestination(t))
	sinktest.RequireNoError(t, session.Commit(t.Context(), sinktest.NewTransaction()))
	delayedRequests := make(chan kmsg.Request, 1)
	server.ControlKey(kmsg.EndTxn.Int16(), func(request kmsg.Request) (kmsg.Response, error, bool) {
		delayedRequests <- request
		return nil, errors.New("the connection breaks"), true
	})
	if err := session.Commit(t.Context(), sinktest.NewTransaction(events[:100]...)); err != nil {
		session, _ = sinktest.OpenSession(t, server.NewDestination(t))
		sinktest.RequireNoError(t, session.Commit(t.Context(), sinktest.NewTransaction(events[:100]...)))
	}

	// The request arrives while the next transaction has events, but no checkpoint.
	server.Fault(kfake.Fault{Keys: []kmsg.Key{kmsg.Produce}, Topic: checkpointTopic, Err: kerr.InvalidRecord})
	sinktest.RequirePermanentError(t, session.Commit(t.Context(), sinktest.NewTransaction(events[100:]...)))
	sender, err := kgo.NewClient(kgo.SeedBrokers(server.ListenAddrs()...))
	sinktest.RequireNoError(t, err)
	defer sender.Close()
	_, err = sender.Request(t.Context(), <-delayedRequests)
	sinktest.RequireNoError(t, err)

	session, checkpoint := sinktest.OpenSession(t, server.NewDestination(t))
	if checkpoint.Height != 1 {
		t.Fatalf("the checkpoint has height %d, expected 1", checkpoint.Height)
	}
	sinktest.RequireNoError(t, session.Commit(t.Context(), sinktest.NewTransaction(events[100:]...)))
	sinktest.RequireNoError(t, server.CompareEvents(t.Context(), events))
}

func TestCommitEndsWithItsContextWhileABrokerHangs(t *testing.T) {
	t.Parallel()
	server := sinktest.StartKafka(t)
	session, _ := sinktest.OpenSession(t, server.NewDestination(t))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	server.ControlKey(kmsg.Produce.Int16(), func(kmsg.Request) (kmsg.Response, error, bool) {
		server.KeepControl()
		cancel()
		return nil, nil, true
	})
	if err := session.Commit(ctx, sinktest.NewTransaction(sinktest.NewPayments(1, 100)...)); err == nil {
		t.Error("the commit has succeeded without an answer")
	}
}

func TestAccountsKeepTheirPartitionsWhenTheTopicGrows(t *testing.T) {
	t.Parallel()
	server, events := sinktest.StartKafka(t), sinktest.NewPayments(1, 400)
	session, _ := sinktest.OpenSession(t, server.NewDestination(t))
	sinktest.RequireNoError(t, session.Commit(t.Context(), sinktest.NewTransaction(events[:200]...)))
	admin, err := kadm.NewOptClient(kgo.SeedBrokers(server.ListenAddrs()...))
	sinktest.RequireNoError(t, err)
	defer admin.Close()
	responses, err := admin.CreatePartitions(t.Context(), 5, sinktest.Topic)
	sinktest.RequireNoError(t, errors.Join(err, responses.Error()))
	session, _ = sinktest.OpenSession(t, server.NewDestination(t))
	sinktest.RequireNoError(t, session.Commit(t.Context(), sinktest.NewTransaction(events[200:]...)))
	sinktest.RequireNoError(t, server.CompareEvents(t.Context(), events))
}

func TestOpenRefusesTopicsThatWouldLoseOrRepeatEvents(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ deletedTopic, createdTopic, cleanupPolicy, expected string }{
		{deletedTopic: checkpointTopic, expected: "has no checkpoint"},
		{deletedTopic: sinktest.Topic, expected: "it has 0 partitions"},
		// By default, a broker creates a missing topic for the first consumer that asks for it.
		{deletedTopic: sinktest.Topic, createdTopic: sinktest.Topic, cleanupPolicy: "delete", expected: "it was deleted"},
		{createdTopic: checkpointTopic, cleanupPolicy: "delete", expected: `expected "compact"`},
		{createdTopic: sinktest.Topic, cleanupPolicy: "compact", expected: `expected "delete"`},
	} {
		server := sinktest.StartKafka(t)
		if test.deletedTopic != "" {
			session, _ := sinktest.OpenSession(t, server.NewDestination(t))
			sinktest.RequireNoError(t, session.Commit(t.Context(), sinktest.NewTransaction(sinktest.NewPayments(1, 1)...)))
			sinktest.RequireNoError(t, server.DeleteTopic(test.deletedTopic))
		}
		if test.createdTopic != "" {
			sinktest.RequireNoError(t, server.CreateTopic(test.createdTopic, 6, map[string]string{"cleanup.policy": test.cleanupPolicy}))
		}
		_, _, err := server.NewDestination(t).Open(t.Context())
		sinktest.RequirePermanentError(t, err)
		if !strings.Contains(err.Error(), test.expected) {
			t.Errorf("the error is %v, expected %q", err, test.expected)
		}
	}
}

// writeCertificate returns a self-signed certificate for 127.0.0.1, and a config with its files.
func writeCertificate(t *testing.T) (tls.Certificate, kafka.Config) {
	source := httptest.NewTLSServer(nil)
	source.Close()
	certificate, path := source.TLS.Certificates[0], filepath.Join(t.TempDir(), "certificate.pem")
	key, err := x509.MarshalPKCS8PrivateKey(certificate.PrivateKey)
	encoded := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Certificate[0]}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...)
	sinktest.RequireNoError(t, errors.Join(err, os.WriteFile(path, encoded, 0o600)))
	return certificate, kafka.Config{Topic: sinktest.Topic, AuthorityFile: path, CertificateFile: path, KeyFile: path}
}

func TestTLSAndSASLAuthenticateBothSides(t *testing.T) {
	t.Parallel()
	certificate, valid := writeCertificate(t)
	for _, mechanism := range []string{"PLAIN", "SCRAM-SHA-256", "SCRAM-SHA-512"} {
		server := sinktest.StartKafka(t, kfake.EnableSASL(), kfake.Superuser(mechanism, "wallet", sinktest.Password),
			kfake.TLS(&tls.Config{Certificates: []tls.Certificate{certificate}, ClientAuth: tls.RequireAnyClientCert}))
		valid.Brokers, valid.SASLMechanism, valid.User, valid.Password = server.ListenAddrs(), mechanism, "wallet", sinktest.Password
		destination, err := kafka.New(valid)
		sinktest.RequireNoError(t, err)
		sinktest.OpenSession(t, destination)
	}
	wrongPassword, unknownAuthority := valid, valid
	wrongPassword.Password, unknownAuthority.AuthorityFile = "hunter2", ""
	for _, config := range []kafka.Config{wrongPassword, unknownAuthority} {
		destination, err := kafka.New(config)
		sinktest.RequireNoError(t, err)
		if _, _, err := destination.Open(t.Context()); err == nil || strings.Contains(err.Error(), config.Password) {
			t.Errorf("Open gives %v, expected an error without the password", err)
		}
	}
}

func BenchmarkCommit(b *testing.B) { sinktest.MeasureDestination(b, sinktest.StartKafka(b)) }

func TestStaleMetadataIsATemporaryError(t *testing.T) {
	t.Parallel()
	for _, mayCreateTopics := range []bool{true, false} {
		server, destination, session := startUsedKafka(t)
		session.Close()
		server.Fault(kfake.Fault{Keys: []kmsg.Key{kmsg.Metadata}, Topic: sinktest.Topic, Err: kerr.UnknownTopicOrPartition, Count: -1})
		if !mayCreateTopics {
			server.Fault(kfake.Fault{Keys: []kmsg.Key{kmsg.CreateTopics}, Topic: sinktest.Topic, Err: kerr.TopicAuthorizationFailed, Count: -1})
		}
		if _, _, err := destination.Open(t.Context()); err == nil || errors.As(err, new(sink.PermanentError)) {
			t.Errorf("mayCreateTopics is %t: the error is %v, expected a temporary one", mayCreateTopics, err)
		}
	}
}
