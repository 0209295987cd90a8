<!-- For a cluster in the third site, whose hypervisors a1 and b1 run pacemaker-remote. -->
<configuration>
  <resources>
    <primitive id="a1" class="ocf" provider="pacemaker" type="remote">
      <instance_attributes id="a1-parameters">
        <nvpair id="a1-server" name="server" value="a1.example"/>
      </instance_attributes>
      <operations>
        <op id="a1-monitor" name="monitor" interval="5s" timeout="10s"/>
      </operations>
    </primitive>
    <primitive id="b1" class="ocf" provider="pacemaker" type="remote">
      <instance_attributes id="b1-parameters">
        <nvpair id="b1-server" name="server" value="b1.example"/>
      </instance_attributes>
      <operations>
        <op id="b1-monitor" name="monitor" interval="5s" timeout="10s"/>
      </operations>
    </primitive>
  </resources>
  <constraints>
    <rsc_location id="twinsite-served-clone-on-hypervisors" rsc="twinsite-served-clone" resource-discovery="never">
      <rule id="twinsite-served-clone-on-hypervisors-rule" score="-INFINITY">
        <expression id="twinsite-served-clone-is-no-hypervisor" attribute="#kind" operation="eq" value="cluster"/>
      </rule>
    </rsc_location>
    <!-- Repeat this for each guest. -->
    <rsc_location id="db-on-hypervisors" rsc="db" resource-discovery="never">
      <rule id="db-on-hypervisors-rule" score="-INFINITY">
        <expression id="db-is-no-hypervisor" attribute="#kind" operation="eq" value="cluster"/>
      </rule>
    </rsc_location>
  </constraints>
</configuration>
