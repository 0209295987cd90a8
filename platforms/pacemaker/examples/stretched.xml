<!-- For a cluster whose nodes are the hypervisors. One that joins again is let back into its volumes. -->
<configuration>
  <resources>
    <primitive id="twinsite-fence" class="stonith" type="fence_twinsite">
      <meta_attributes id="twinsite-fence-meta">
        <nvpair id="twinsite-fence-provides" name="provides" value="unfencing"/>
      </meta_attributes>
    </primitive>
  </resources>
</configuration>
