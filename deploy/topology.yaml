# Input of `pollard init`. docs/deployment.md lists every field.
replicas: 3
orderers:
  - {host: orderer1.example.com, zone: a}
  - {host: orderer2.example.com, zone: b}
  - {host: orderer3.example.com, zone: c}
  - {host: orderer4.example.com, zone: a}
  - {host: orderer5.example.com, zone: b}
nodes:
  - {host: node1.example.com, zone: a}
  - {host: node2.example.com, zone: b}
  - {host: node3.example.com, zone: c}
provers:
  - {host: prover1.example.com}
  - {host: prover2.example.com}
  - {host: prover3.example.com}
