# Each alert has a runbook in docs/alerts.md. The rules expect the job and the labels that prometheus.yml gives.
groups:
  - name: keelhaul
    rules:
      # Only ready nodes count, because a node that is catching up passes through the totals of the past. So these two
      # totals have a gap in an outage, and their alerts also compare with the last value from before the gap. They
      # look back for as long as Prometheus keeps its data by default.
      - record: keelhaul:burned_ether
        expr: max(keelhaul_burned_ether and on (node) keelhaul_ready == 1)
      - record: keelhaul:promises_broken
        expr: max(keelhaul_promises_broken and on (node) keelhaul_ready == 1)

      - alert: KeelhaulNoLeader
        expr: absent(keelhaul_sequencer_leader == 1)
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "No sequencer leads, so no promises are made."
          runbook: docs/alerts.md#noleader

      - alert: KeelhaulSettlementStalled
        expr: absent(delta(keelhaul_settlement_block{role="settlement"}[20s]) > 0)
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "Settlement makes no blocks, so nothing is final or paid, and promising stops."
          runbook: docs/alerts.md#settlementstalled

      - alert: KeelhaulChainRefusing
        expr: |
          max by (chain) (
            (keelhaul_sequencer_chain_accepting + keelhaul_sequencer_chain_paused) and on (node) keelhaul_ready == 1
          ) == 0
          and on () keelhaul_sequencer_leader == 1
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.chain }} gets no promises, and is not paused."
          runbook: docs/alerts.md#chainrefusing

      - alert: KeelhaulDebt
        expr: max(keelhaul_debt_ether and on (node) keelhaul_ready == 1) > 0
        labels: {severity: critical}
        annotations:
          summary: "Penalties of {{ $value }} ether are owed and cannot be paid."
          runbook: docs/alerts.md#debt

      - alert: KeelhaulEtherUnaccounted
        expr: max(abs(keelhaul_unaccounted_wei)) > 0
        labels: {severity: critical}
        annotations:
          summary: "The sum of all ether has changed by {{ $value }} wei, which no rule explains."
          runbook: docs/alerts.md#etherunaccounted

      - alert: KeelhaulBondSlashed
        expr: |
          keelhaul:burned_ether > min_over_time(keelhaul:burned_ether[1h])
          or keelhaul:burned_ether > last_over_time(keelhaul:burned_ether[15d] offset 1h)
        labels: {severity: critical}
        annotations:
          summary: "Two receipts contradict each other, and the bond has been slashed."
          runbook: docs/alerts.md#bondslashed

      - alert: KeelhaulNoSpareReplica
        expr: |
          sum by (role) (keelhaul_ready{role=~"sequencer|settlement"})
          <= floor(count by (role) (up{job="keelhaul"}) / 2) + 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The loss of one more {{ $labels.role }} node would stop the network."
          runbook: docs/alerts.md#nosparereplica

      - alert: KeelhaulPromisesBroken
        expr: |
          keelhaul:promises_broken - last_over_time(keelhaul:promises_broken[15d] offset 5m) > 0
          or keelhaul:promises_broken - min_over_time(keelhaul:promises_broken[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} promises were broken in five minutes."
          runbook: docs/alerts.md#promisesbroken

      - alert: KeelhaulNodeDown
        expr: up{job="keelhaul"} == 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} does not answer."
          runbook: docs/alerts.md#nodedown

      - alert: KeelhaulNodeNotReady
        expr: keelhaul_ready == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} runs, and has not caught up."
          runbook: docs/alerts.md#nodenotready

      - alert: KeelhaulLeaderFlapping
        expr: max(increase(keelhaul_sequencer_leader_changes_total[10m])) > 4
        labels: {severity: warning}
        annotations:
          summary: "The leader keeps changing."
          runbook: docs/alerts.md#leaderflapping

      - alert: KeelhaulSignerUnknown
        expr: keelhaul_sequencer_signer_unknown == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} cannot lead, because its signing key is not registered."
          runbook: docs/alerts.md#signerunknown

      - alert: KeelhaulChainPaused
        expr: max by (chain) (keelhaul_sequencer_chain_paused and on (node) keelhaul_ready == 1) == 1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.chain }} has been paused for half an hour."
          runbook: docs/alerts.md#chainpaused

      - alert: KeelhaulFinalityBehind
        expr: keelhaul_chain_finality_wait_blocks > 6
        for: 10s
        labels: {severity: warning}
        annotations:
          summary: "A block of {{ $labels.node }} has waited {{ $value }} settlement blocks to become final."
          runbook: docs/alerts.md#finalitybehind

      - alert: KeelhaulOracleBehind
        expr: scalar(max(keelhaul_settlement_block)) - keelhaul_settlement_block > 15
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} is {{ $value }} settlement blocks behind."
          runbook: docs/alerts.md#oraclebehind

      - alert: KeelhaulCollateralLow
        expr: |
          max(keelhaul_sequencer_reserved_ether and on (node) keelhaul_ready == 1)
          > 0.3 * max(keelhaul_sequencer_escrow_ether and on (node) keelhaul_ready == 1)
          or sum(rate(keelhaul_gateway_requests_total{outcome="collateral_exhausted"}[1m])) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Open promises reserve so much of the escrow that new ones may be refused."
          runbook: docs/alerts.md#collaterallow

      - alert: KeelhaulWithdrawalsAtCap
        expr: max(keelhaul_withdrawals_at_cap_ether and on (node) keelhaul_ready == 1) > 0
        labels: {severity: warning}
        annotations:
          summary: "Withdrawals of {{ $value }} ether wait until the operator renews a chain's cap."
          runbook: docs/alerts.md#withdrawalsatcap

      - alert: KeelhaulBudgetLow
        expr: |
          max by (chain) (keelhaul_sequencer_ordinary_budget_used_ratio and on (node) keelhaul_ready == 1) > 0.67
          or max by (chain) (keelhaul_sequencer_large_budget_used_ratio and on (node) keelhaul_ready == 1) > 0.67
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.chain }} has used {{ $value | humanizePercentage }} of a budget for penalties."
          runbook: docs/alerts.md#budgetlow

      - alert: KeelhaulLargeLoss
        expr: max by (chain) (keelhaul_sequencer_large_loss and on (node) keelhaul_ready == 1) == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.chain }} has had a large loss, and sells no large penalties."
          runbook: docs/alerts.md#largeloss

      - alert: KeelhaulSlowReceipts
        expr: histogram_quantile(0.99, sum by (le) (rate(keelhaul_gateway_forward_seconds_bucket[1m]))) > 0.015
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The p99 from gateway to leader and back is {{ $value | humanizeDuration }}."
          runbook: docs/alerts.md#slowreceipts

      - alert: KeelhaulOverloaded
        expr: |
          sum by (node) (rate(keelhaul_gateway_requests_total{outcome=~"overloaded|unavailable|outcome_unknown"}[1m]))
          / sum by (node) (rate(keelhaul_gateway_requests_total[1m])) > 0.01
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} cannot serve {{ $value | humanizePercentage }} of its requests."
          runbook: docs/alerts.md#overloaded

      - alert: KeelhaulGatewayFull
        expr: |
          increase(keelhaul_gateway_evictions_total[5m]) > 0
          or keelhaul_gateway_resource_used / keelhaul_gateway_resource_capacity > 0.9
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} is short of {{ $labels.resource }} for its clients."
          runbook: docs/alerts.md#gatewayfull

      - alert: KeelhaulDiskLow
        expr: keelhaul_disk_free_bytes < 8 * 2^30
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} has {{ $value | humanize1024 }}B of disk left."
          runbook: docs/alerts.md#disklow

      - alert: KeelhaulCertificateExpiring
        expr: keelhaul_certificate_expiry_timestamp_seconds - time() < 90 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.node }} expires in {{ $value | humanizeDuration }}."
          runbook: docs/alerts.md#certificateexpiring

      - alert: KeelhaulManyAccounts
        expr: |
          sum(keelhaul_chain_accounts) > 25e6
          or sum(predict_linear(keelhaul_chain_accounts[10m], 3600)) > 25e6
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The account tables have {{ $value | humanize }} rows, or will within an hour. Each takes up to 55 bytes in every sequencer."
          runbook: docs/alerts.md#manyaccounts
