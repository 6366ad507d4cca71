package org.hollowmere.lab.sim;
import java.util.*;
public class Some { public static void main(String[] a) throws Exception { var ex=new Explorer(true,false,false,true,false); var seeds=new ArrayList<Long>();
 for(String s:a){ if(s.contains("-")){var p=s.split("-"); for(long i=Long.parseLong(p[0]);i<=Long.parseLong(p[1]);i++)seeds.add(i);} else seeds.add(Long.parseLong(s)); }
 String f=System.getProperty("only","");  int[] n={0,0};
 var pool=java.util.concurrent.Executors.newFixedThreadPool(Integer.getInteger("t",3));
 for(long s:seeds) pool.submit(()->{ var sc=RandomLoad.draw(s); var t=new com.fasterxml.jackson.databind.ObjectMapper().readTree(sc.json()); var l=t.at("/network/lines/2");
   if(f.equals("narrow")&&!Boolean.getBoolean("all")&&(t.get("events").toString().contains("dead")||t.get("events").toString().contains("read_ms")))return null; if(f.equals("narrow")&&l.get("up_kbit").asInt()>Integer.getInteger("max",500))return null;
   var p=ex.run(sc).problems(); synchronized(n){n[0]++; if(!p.isEmpty()){n[1]++; System.out.println(s+" ["+p.size()+"] "+p.getFirst()+"\n     "+l.get("up_kbit")+"/"+l.get("down_kbit")+" told="+l.get("told")+" rtt"+t.at("/network/rtt_ms/0/0")+" "+t.get("events").toString().replace("\"","").replace("kind:burst,",""));}} return null;});
 pool.close(); System.out.println(n[1]+" of "+n[0]+" failed"); } }
