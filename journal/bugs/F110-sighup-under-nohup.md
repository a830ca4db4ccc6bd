# F110: SIGHUP ended a command under `nohup`

Status: fixed

A model testing the clients saw an operator's command exit with 3 on SIGHUP, although it ran under `nohup`.

**Cause.** The handler that reports an unknown outcome replaced the inherited `SIG_IGN`.

**Fix.** The command installs no handler for SIGHUP if `/proc/self/status` lists it as ignored. A system without `/proc` keeps the handler.

**Test.** `a_command_under_nohup_survives_sighup`.
