# These are cases for "promtool test rules".
rule_files: [../../deploy/alerts.yml]
tests:
  - name: an oracle on a new disk passes through the old totals, which is no new loss
    interval: 1m
    input_series:
      - {series: 'keelhaul_ready{node="oracle-1"}', values: 1 1 0 0 1 1}
      - {series: 'keelhaul_burned_ether{node="oracle-1"}', values: 950 950 0 950 950 950}
      - {series: 'keelhaul_promises_broken{node="oracle-1"}', values: 7 7 0 3 7 7}
      - {series: 'keelhaul_debt_ether{node="oracle-1"}', values: 0 0 0 5 0 0}
    alert_rule_test:
      - {eval_time: 3m, alertname: KeelhaulDebt}
      - {eval_time: 5m, alertname: KeelhaulBondSlashed}
      - {eval_time: 5m, alertname: KeelhaulPromisesBroken}

  - name: a new loss is reported
    interval: 1m
    input_series:
      - {series: 'keelhaul_ready{node="oracle-1"}', values: 1 1 0 0 1 1}
      - {series: 'keelhaul_burned_ether{node="oracle-1"}', values: 0 0 0 950 950 950}
      - {series: 'keelhaul_promises_broken{node="oracle-1"}', values: 7 7 0 3 9 9}
    alert_rule_test:
      - eval_time: 5m
        alertname: KeelhaulBondSlashed
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: Two receipts contradict each other, and the bond has been slashed.
              runbook: docs/alerts.md#bondslashed
      - eval_time: 5m
        alertname: KeelhaulPromisesBroken
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: 2 promises were broken in five minutes.
              runbook: docs/alerts.md#promisesbroken

  - name: a loss is reported even if no node was ready for longer than the alerts look back
    interval: 1m
    input_series:
      - {series: 'keelhaul_ready{node="oracle-1"}', values: 1 1 0x99 1x99}
      - {series: 'keelhaul_burned_ether{node="oracle-1"}', values: 0 0 0x99 950x99}
      - {series: 'keelhaul_promises_broken{node="oracle-1"}', values: 7 7 7x99 9x99}
    alert_rule_test:
      - eval_time: 104m
        alertname: KeelhaulBondSlashed
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: Two receipts contradict each other, and the bond has been slashed.
              runbook: docs/alerts.md#bondslashed
      - eval_time: 104m
        alertname: KeelhaulPromisesBroken
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: 2 promises were broken in five minutes.
              runbook: docs/alerts.md#promisesbroken
      - {eval_time: 110m, alertname: KeelhaulPromisesBroken}
      - {eval_time: 170m, alertname: KeelhaulBondSlashed}

  - name: a follower that is cut off neither silences nor raises an alert with its old book
    interval: 1m
    input_series:
      - {series: 'keelhaul_ready{node="sequencer-1"}', values: 1x40}
      - {series: 'keelhaul_sequencer_leader{node="sequencer-1"}', values: 1x40}
      - {series: 'keelhaul_sequencer_chain_accepting{node="sequencer-1",chain="quay"}', values: 0x40}
      - {series: 'keelhaul_sequencer_chain_paused{node="sequencer-1",chain="quay"}', values: 0x40}
      - {series: 'keelhaul_ready{node="sequencer-2"}', values: 0x40}
      - {series: 'keelhaul_sequencer_chain_accepting{node="sequencer-2",chain="quay"}', values: 0x40}
      - {series: 'keelhaul_sequencer_chain_paused{node="sequencer-2",chain="quay"}', values: 1x40}
      - {series: 'keelhaul_sequencer_large_loss{node="sequencer-2",chain="quay"}', values: 1x40}
    alert_rule_test:
      - eval_time: 35m
        alertname: KeelhaulChainRefusing
        exp_alerts:
          - exp_labels: {severity: critical, chain: quay}
            exp_annotations:
              summary: quay gets no promises, and is not paused.
              runbook: docs/alerts.md#chainrefusing
      - {eval_time: 35m, alertname: KeelhaulChainPaused}
      - {eval_time: 35m, alertname: KeelhaulLargeLoss}

  - name: finality is judged by time, so a chain with a short slot may have many blocks on their way
    interval: 1m
    input_series:
      - {series: 'keelhaul_chain_sealed_block{node="quick"}', values: 6+25x8}
      - {series: 'keelhaul_chain_final_block{node="quick"}', values: 0+25x8}
      - {series: 'keelhaul_chain_finality_wait_blocks{node="quick"}', values: 1 1 1 1 1 7 12 17 22}
    alert_rule_test:
      - {eval_time: 4m, alertname: KeelhaulFinalityBehind}
      - eval_time: 8m
        alertname: KeelhaulFinalityBehind
        exp_alerts:
          - exp_labels: {severity: warning, node: quick}
            exp_annotations:
              summary: A block of quick has waited 22 settlement blocks to become final.
              runbook: docs/alerts.md#finalitybehind

  - name: withdrawals that wait at a cap are reported
    interval: 1m
    input_series:
      - {series: 'keelhaul_ready{node="oracle-1"}', values: 1 1 1}
      - {series: 'keelhaul_withdrawals_at_cap_ether{node="oracle-1"}', values: 0 0 3}
    alert_rule_test:
      - {eval_time: 1m, alertname: KeelhaulWithdrawalsAtCap}
      - eval_time: 2m
        alertname: KeelhaulWithdrawalsAtCap
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: Withdrawals of 3 ether wait until the operator renews a chain's cap.
              runbook: docs/alerts.md#withdrawalsatcap
