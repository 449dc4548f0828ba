package kafka

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl"
	"github.com/twmb/franz-go/pkg/sasl/plain"
	"github.com/twmb/franz-go/pkg/sasl/scram"
)

// PasswordVariable names the environment variable of Config.Password. A flag would show it in the process list.
const PasswordVariable = "POLLARD_KAFKA_PASSWORD"

// Config has the flags of `pollard sink kafka`.
type Config struct {
	Brokers []string
	Topic   string
	// UseTLS is implied by each of the three files. The default authorities are the system's.
	UseTLS                                  bool
	AuthorityFile, CertificateFile, KeyFile string
	SASLMechanism, User, Password           string
}

func (c Config) buildConnectionOptions() ([]kgo.Opt, error) {
	options := []kgo.Opt{kgo.SeedBrokers(c.Brokers...), kgo.ClientID("pollard-sink")}
	if c.UseTLS || c.AuthorityFile+c.CertificateFile+c.KeyFile != "" {
		tlsConfig, err := c.loadTLSConfig()
		if err != nil {
			return nil, err
		}
		options = append(options, kgo.DialTLSConfig(tlsConfig))
	}
	if c.SASLMechanism+c.User != "" {
		mechanism, err := c.buildSASLMechanism()
		if err != nil {
			return nil, err
		}
		options = append(options, kgo.SASL(mechanism))
	}
	return options, kgo.ValidateOpts(options...)
}

func (c Config) loadTLSConfig() (*tls.Config, error) {
	config := new(tls.Config)
	if c.AuthorityFile != "" {
		encoded, err := os.ReadFile(c.AuthorityFile)
		if err != nil {
			return nil, fmt.Errorf("--tls-ca: %w", err)
		}
		config.RootCAs = x509.NewCertPool()
		hasCertificate := config.RootCAs.AppendCertsFromPEM(encoded)
		if !hasCertificate {
			return nil, fmt.Errorf("--tls-ca %s has no PEM certificate", c.AuthorityFile)
		}
	}
	if c.CertificateFile+c.KeyFile != "" {
		certificate, err := tls.LoadX509KeyPair(c.CertificateFile, c.KeyFile)
		if err != nil {
			return nil, fmt.Errorf("--tls-cert and --tls-key: %w", err)
		}
		config.Certificates = []tls.Certificate{certificate}
	}
	return config, nil
}

func (c Config) buildSASLMechanism() (sasl.Mechanism, error) {
	if c.User == "" || c.Password == "" {
		return nil, errors.New("SASL needs --sasl-user and $" + PasswordVariable)
	}
	switch strings.ToLower(c.SASLMechanism) {
	case "plain":
		return plain.Auth{User: c.User, Pass: c.Password}.AsMechanism(), nil
	case "scram-sha-256":
		return scram.Auth{User: c.User, Pass: c.Password}.AsSha256Mechanism(), nil
	case "scram-sha-512":
		return scram.Auth{User: c.User, Pass: c.Password}.AsSha512Mechanism(), nil
	}
	return nil, fmt.Errorf("--sasl-mechanism is %q, expected plain, scram-sha-256 or scram-sha-512", c.SASLMechanism)
}
