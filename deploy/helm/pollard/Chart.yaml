apiVersion: v2
name: pollard
description: A sharded payment ledger with proven blocks and one global order
version: 0.1.0
kubeVersion: ">=1.31.0-0"
