# The lock of a process that uses TLS on the Unix socket outlasts it

**Found by** an independent test of clients.

**How it showed.** A volume was attached only to a certificate's name. The gateway restarted, and the idle process that had the lock ended. Later processes got `EIO`. 0.4.0 does the same.

**Cause.** `report_departure` looked the export up without a host's name, found nothing, and stopped watching the process.

**Fix.** That report needs no attachment. It is the gateway's own, and only ends the paths of a grant that the gateway has recorded.

**Test.** `certified_process_keeps_its_lock`.
