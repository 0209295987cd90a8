# The lock of a process that uses TLS on the Unix socket outlasts it

**Found by** an independent test of clients.

**How it showed.** A volume was attached only to a certificate's name. The gateway restarted, and the idle process that had the lock ended. Later processes got `EIO`. 0.4.0 does the same.

**Cause, as read.** `report_departure` looks the export up without a host's name, finds nothing, and stops watching the process.

**Open.** The process's record would have to keep that name, or the report would have to do without an attachment. Neither has been tried, and it has no test.
