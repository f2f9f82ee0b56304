# An engine of our own for EVM chains

An unmodified geth executed each block three times, and only after its seal ([evm.md](evm.md)). So a contract's result came 1.4 s
after its promise, and `pending` was a guess. The engine in `engine` executes each leg once, as it arrives.
