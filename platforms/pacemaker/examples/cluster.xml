<!-- What a cluster needs once. Change the addresses, groups and hosts, and add it with `cibadmin -M -x FILE`. -->
<configuration>
  <crm_config>
    <cluster_property_set id="twinsite-options">
      <nvpair id="twinsite-stonith-action" name="stonith-action" value="off"/>
    </cluster_property_set>
  </crm_config>
  <resources>
    <primitive id="twinsite-fence" class="stonith" type="fence_twinsite">
      <instance_attributes id="twinsite-fence-parameters">
        <nvpair id="twinsite-fence-api" name="api" value="w.example:7400"/>
        <nvpair id="twinsite-fence-credential" name="credential" value="/etc/twinsite/cluster.pem"/>
        <nvpair id="twinsite-fence-groups" name="groups" value="db*"/>
        <!-- If a node's gateway has another name, use pcmk_host_map instead. -->
        <nvpair id="twinsite-fence-hosts" name="pcmk_host_list" value="a1 b1"/>
      </instance_attributes>
    </primitive>
    <clone id="twinsite-served-clone">
      <primitive id="twinsite-served" class="ocf" provider="twinsite" type="served">
        <instance_attributes id="twinsite-served-parameters">
          <nvpair id="twinsite-served-api" name="api" value="w.example:7400"/>
          <nvpair id="twinsite-served-credential" name="credential" value="/etc/twinsite/cluster.pem"/>
          <nvpair id="twinsite-served-groups" name="groups" value="db*"/>
        </instance_attributes>
        <operations>
          <op id="twinsite-served-start" name="start" interval="0" timeout="60s"/>
          <op id="twinsite-served-stop" name="stop" interval="0" timeout="60s"/>
          <op id="twinsite-served-monitor" name="monitor" interval="2s" timeout="60s"/>
        </operations>
      </primitive>
    </clone>
  </resources>
</configuration>
