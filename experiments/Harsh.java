package org.hollowmere.lab.sim;
import java.util.*; import java.nio.file.*; import com.fasterxml.jackson.databind.node.*;
import org.hollowmere.lab.check.*; import org.hollowmere.lab.history.*; import org.hollowmere.lab.scenario.*;
public class Harsh { static Map<String,String> K=Map.of(
 "A","{'from':'server','to':'narrow','streams':100,'peers':1,'size':3000}","B","{'from':'server','to':'narrow','streams':20,'peers':1,'messages':3,'size':40000}",
 "C","{'from':'narrow','to':'server','streams':6,'peers':6,'messages':3,'size':120000}","D","{'from':'server','to':'narrow','streams':500,'senders':8,'size':3000}","E","{'from':'narrow','to':'server','streams':100,'peers':6,'size':3000}","F","{'from':'server','to':'narrow','streams':20,'peers':1,'size':120000}");
 public static void main(String[] a) throws Exception { var om=new com.fasterxml.jackson.databind.ObjectMapper();
 for(String k:a[0].split("")){ int bad=0,acc=0,lost=0,slow=0; var worst=new ArrayList<Long>(); var badSeeds=new ArrayList<Long>();
  for(long s=Long.parseLong(a[1]);s<=Long.parseLong(a[2]);s++){ ObjectNode t=(ObjectNode)om.readTree(RandomLoad.draw(s).json()); ((ObjectNode)t.at("/network/lines/2")).put("up_kbit",128).put("down_kbit",128).put("told","CE".contains(k)?false:s%2==0);
   t.put("duration_s",40).put("routers",24); t.putArray("events").add(((ObjectNode)om.readTree(K.get(k).replace('\'','"'))).put("at_s",5).put("kind","burst"));
   var sc=ScenarioReader.parse(t.toString(),Map.of()); var fs=Collections.synchronizedList(new ArrayList<Fate>());
   try(var scratch=new Scratch()){ Path out=scratch.resolve("run"); var run=Simulation.run(new Plan(sc),RandomScenario.settings(sc,true,false),out,"",(_,_)->{}); new Checker(History.seal(out,run)).judge(c->{if(Conversation.burstOf(c.number())!=Conversation.NO_BURST)fs.addAll(c.messages());}); }
   long w=0; int l=0; var fa=Fate.class.getDeclaredField("acceptedAt"); fa.setAccessible(true); for(Fate f:fs) if(f.wasAccepted()){acc++; if(f.reason()!=null)l++; else {long d=f.deliveredAt()-fa.getLong(f); w=Math.max(w,d); if(d>35000)slow++;}}
   lost+=l; if(l>0){bad++;badSeeds.add(s);} worst.add(l>0?99:w/1000); }
  worst.sort(null); System.out.println(k+" bad "+bad+badSeeds+" lost "+lost+" slow "+slow+" of "+acc+" worst "+worst); } } }
