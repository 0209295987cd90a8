<!-- What each guest needs. Here the guest and its group are both called db. -->
<configuration>
  <resources>
    <primitive id="db" class="ocf" provider="heartbeat" type="VirtualDomain">
      <instance_attributes id="db-parameters">
        <nvpair id="db-config" name="config" value="/etc/twinsite/guests/db.xml"/>
        <nvpair id="db-hypervisor" name="hypervisor" value="qemu:///system"/>
        <!-- A guest without its disks cannot shut down. Without this, a failover waits for the stop's timeout. -->
        <nvpair id="db-force-stop" name="force_stop" value="true"/>
      </instance_attributes>
      <meta_attributes id="db-meta">
        <!-- It stays where it is when the other site returns. -->
        <nvpair id="db-stickiness" name="resource-stickiness" value="100"/>
      </meta_attributes>
      <operations>
        <op id="db-start" name="start" interval="0" timeout="120s"/>
        <op id="db-stop" name="stop" interval="0" timeout="90s"/>
        <op id="db-monitor" name="monitor" interval="10s" timeout="90s"/>
      </operations>
    </primitive>
  </resources>
  <constraints>
    <rsc_location id="db-where-served" rsc="db">
      <rule id="db-where-served-rule" score="-INFINITY">
        <expression id="db-is-not-served" attribute="twinsite-db" operation="eq" value="0"/>
      </rule>
    </rsc_location>
  </constraints>
</configuration>
