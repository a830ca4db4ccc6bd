<!-- The least that QuickFIX needs to resend the initiator's repeating groups intact. -->
<fix type="FIX" major="4" minor="4" servicepack="0">
  <header><field name="MsgType" required="Y"/></header>
  <trailer><field name="CheckSum" required="Y"/></trailer>
  <messages>
    <message name="Heartbeat" msgtype="0"/>
    <message name="TestRequest" msgtype="1"/>
    <message name="ResendRequest" msgtype="2"/>
    <message name="Reject" msgtype="3"/>
    <message name="SequenceReset" msgtype="4"/>
    <message name="Logout" msgtype="5"/>
    <message name="Logon" msgtype="A"/>
    <message name="TradeCaptureReportAck" msgtype="AR"/>
    <message name="TradeCaptureReport" msgtype="AE">
      <group name="NoSides" required="Y">
        <field name="Side" required="Y"/>
        <field name="OrderID" required="Y"/>
        <group name="NoPartyIDs" required="N">
          <field name="PartyID" required="N"/>
          <field name="PartyIDSource" required="N"/>
          <field name="PartyRole" required="N"/>
        </group>
        <field name="Currency" required="N"/>
        <field name="NetMoney" required="N"/>
      </group>
    </message>
  </messages>
  <fields>
    <field number="10" name="CheckSum" type="STRING"/>
    <field number="15" name="Currency" type="CURRENCY"/>
    <field number="35" name="MsgType" type="STRING"/>
    <field number="37" name="OrderID" type="STRING"/>
    <field number="54" name="Side" type="CHAR"/>
    <field number="118" name="NetMoney" type="AMT"/>
    <field number="447" name="PartyIDSource" type="CHAR"/>
    <field number="448" name="PartyID" type="STRING"/>
    <field number="452" name="PartyRole" type="INT"/>
    <field number="453" name="NoPartyIDs" type="NUMINGROUP"/>
    <field number="552" name="NoSides" type="NUMINGROUP"/>
  </fields>
</fix>
