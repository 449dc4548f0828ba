version: "2"
run:
  allow-parallel-runners: true
linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - durationcheck
    - errorlint
    - forbidigo
    - gocheckcompilerdirectives
    - misspell
    - nilnesserr
    - nolintlint
    - nosprintfhostport
    - unconvert
    - usestdlibvars
    - wastedassign
  settings:
    errorlint:
      # %v is the way to keep a second error out of errors.Is.
      errorf: false
    forbidigo:
      forbid:
        - pattern: ^(uuid\.Parse(Bytes)?|time\.Parse(Duration|InLocation)?|url\.Parse(RequestURI)?)$
          msg: use internal/platform/syntax, which reads each value one way
        - pattern: ^yaml\.(Unmarshal|NewDecoder)$
          msg: use readYAML of internal/cluster/config
    nolintlint:
      require-explanation: true
      require-specific: true
  exclusions:
    generated: strict
    presets:
      - std-error-handling
    rules:
      - path: _test\.go$|^test/|^internal/platform/syntax/
        linters: [forbidigo]
    paths:
      - node_modules
formatters:
  enable:
    - gofmt
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
