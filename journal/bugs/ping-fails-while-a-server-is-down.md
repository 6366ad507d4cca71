# `ping` failed while every slot stood aside

    Findings: new
    Status: fixed
    Test: PingsTest.aRouterThatClosesTheStreamHasAnswered
    Found by: a model attacking the fixes, at 4a8a884f

A slot [whose server is down](slot-answers-for-a-dead-server.md) refuses every new stream, a ping's too, since it cannot yet tell what the stream is for. The refusal comes from the far router, so it now counts as the ping's answer.
